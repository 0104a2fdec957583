# After a lost reply, `drain --report` has no moves, and `image prune` counts none
Cause: answers. State: fixed.

**Found by.** An independent review of the clients and the API.
**How it showed.** The first reply was lost, and the drain had ended before the command repeated its request. That started a second, empty drain, whose report was kept.
**What caused it.** Nothing told a repeat from a new request.
**The fix.** Both requests have a `request_id`. A drain's id is made from it, and a prune's events record it with their counts.
**The test.** `tests/defects/answers/repeated_request_reports_nothing.py`
