# An unfinished Prepare is taken for a definition
Cause: answers. State: fixed.

**Found by.** A trial with a destination that could not reach Ceph.
**How it showed.** The drain said that the host had a definition of its own, and advised `replace-definitions`.
**What caused it.** A Prepare that was given up left its QEMU, and the check took any domain of that UUID for a definition.
**The fix.** The destination [ends that QEMU](../stalled-storage.md#a-destination-that-cannot-reach-the-storage), and the check asks whether the domain is defined and stopped.
**The test.** `tests/e2e/test_domain_storage.py::test_a_destination_that_cannot_reach_the_storage_is_given_up`
