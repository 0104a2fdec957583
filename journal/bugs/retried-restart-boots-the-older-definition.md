# A restart that is tried again boots the older definition, though the newer one's host is back
Cause: boot. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `5f7d5ad` first describes it.
**How it showed.** A host came back with an overlay that the store had never heard of, and failed once to start the domain. The next try, on another host, booted the base image.
**What caused it.** The hosts took turns, and the host that knew of the change did not say so.
**The fix.** A host that fails to start a definition which it never published marks the record, so the domain waits for that host. That also holds for a definition from before this release, which has no stamp.
**The test.** `tests/e2e/test_domain_changes.py::test_failed_restarts_touch_no_definition_and_wait_for_a_newer_one`
