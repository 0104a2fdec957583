# A replaced coordinator gives old answers
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Cut off from the store, it listed a full rack as cordoned and empty, called it safe under the path `//v1/...`, and kept `gangway_coordinator` at 1.

**What caused it.** The two lists used the status and dropped its warning. The check of the term went by the path's text, and the router did not. The metric never asked the store.

**The fix.** The lists and the metric ask for a confirmed status. A path has one spelling, and answers about drains confirm the term themselves. The lists no longer work without the store.

**The test.** `tests/e2e/test_safe.py::test_a_replaced_coordinator_gives_no_old_answer`
