# After a drain, a start restores old memory onto a newer disk
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The destination had an old managed save of the domain.
**What caused it.** Replacing a definition left the image attached.
**The fix.** The image is detached and kept, with an event.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_hosts_old_definition_and_managed_save_are_set_aside`
