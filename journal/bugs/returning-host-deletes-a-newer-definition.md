# A returning host deletes a newer definition, or the only one
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A host undefined a definition that had been edited before it lost power, or that had been brought back while its daemon was down.
**What caused it.** The stamp of the published definition ended with the boot, and an unknown stamp was taken for "unchanged".
**The fix.** The stamp is synced beside the note, and only a definition that matches it is undefined. That costs one sync for each change. A leftover from before this release has no stamp, so it stays, without autostart.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_returning_host_keeps_a_definition_that_the_store_never_had`
