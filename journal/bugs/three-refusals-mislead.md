# Three refusals mislead
Cause: answers. State: fixed.

**Found by.** The checks of the fixes for release 0.3.0.
**How it showed.** A return called a forgotten host cordoned. A private secret without a value was called ephemeral. For over 4 MiB of XML, the dry run printed libvirt's own error.
**What caused it.** Each text guessed one cause for a state that has two. libvirt says only that a private secret is private, whether or not it has a value.
**The fix.** The first names the forgotten host. The second gives both remedies. The dry run gives the obstacle that the drain would give.
**The test.** `CoordinatorTest.AReturnNamesTheGuestOfAForgottenHostOfOneOfSeveralRacks`, `test_a_definition_stays_if_its_secret_or_its_kernel_may_differ_there`, and `test_no_name_and_no_size_of_metadata_silences_a_host`
