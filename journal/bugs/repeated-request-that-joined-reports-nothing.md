# After a lost reply, a command that had joined a drain reports no moves
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** The drain that it had joined ended before the repeat, which started an empty one.
**What caused it.** [The request's id](repeated-request-reports-nothing.md) was kept only if it started a drain.
**The fix.** A command that joins now always gives a `cordon` event, which has that id.
**The test.** `tests/defects/answers/repeated_request_that_joined_reports_nothing.py`
