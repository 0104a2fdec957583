# A transient domain is restarted from a host's old definition
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A host had an old definition of the same UUID. A restart there booted the base image, and a drain there made the domain persistent with it.
**What caused it.** Nothing was defined for a transient domain, and a boot started whatever the host had.
**The fix.** Another host boots from the saved XML itself, and defines only after the start, so a failed start leaves its definitions alone. An old definition is set aside. A transient domain is saved by its live XML.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_hosts_old_definition_and_managed_save_are_set_aside`
