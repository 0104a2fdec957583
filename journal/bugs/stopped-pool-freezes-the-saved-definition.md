# A stopped storage pool freezes a domain's saved definition
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A restart 20 s after a snapshot booted the base image. Nothing had shown any trouble.
**What caused it.** One volume that could not be looked up failed the whole reading.
**The fix.** That is now an obstacle, which the dry run names, and the XML is published all the same. Such a domain waits for its own host.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_domain_waits_for_its_host_unless_the_store_has_all_of_its_state`
