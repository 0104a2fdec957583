# A restart elsewhere gives a guest blank UEFI variables and a new TPM
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Boot entries and sealed keys were gone, and the event said only `rebooted`.
**What caused it.** A move carries both in the device state, so they were no need of a host.
**The fix.** They are needs for a boot. It costs availability: unless they are on shared storage, such a domain waits for its own host.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_domain_waits_for_its_host_unless_the_store_has_all_of_its_state`
