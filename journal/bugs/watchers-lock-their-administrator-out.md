# Watching commands lock their administrator out
Cause: stalls. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With 32 commands watching, `drains cancel` said that no coordinator answered.

**What caused it.** One name could hold 32 connections, and the next was closed without a word.

**The fix.** An administrator gets 32 more connections, each for one request.

**The test.** `tests/e2e/test_safe.py::test_open_connections_do_not_lock_their_administrator_out`
