# A guest stays throttled while its move sends nothing
Cause: paused. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With no majority in the store, a guest lost 95% of its time for as long as that lasted.
**What caused it.** The throttle was renewed whether or not the move got further.
**The fix.** It is lifted after 3 s with no grant, no page that arrived and no end of a round, and returns with them.
**The test.** `tests/e2e/test_throttle_ends.py::test_a_throttle_is_lifted_while_no_page_can_cross`
