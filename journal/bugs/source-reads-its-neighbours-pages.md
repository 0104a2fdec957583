# A source inside its own rack reads its neighbours' pages
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A host that was drained into its own rack read all 1,855 private pages of two guests. By labelling its domain with an isolated tenant, it got that tenant's pages too.
**What caused it.** Any neighbour can list fingerprints, and a destination filled a guest with any page whose fingerprint the source named.
**The fix.** A move inside a rack takes no page from other guests. Nothing more crosses the core. But one host of `demo`, drained within a rack of four, sent 129 MB of pages, where it had sent 70 MB (one run each).
**The test.** `tests/e2e/test_isolated_tenant.py::test_a_source_that_offers_its_neighbours_fingerprints_gets_no_isolated_page`
