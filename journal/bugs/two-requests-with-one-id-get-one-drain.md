# Two requests with one id, sent at once for different places, get the same drain
Cause: answers. State: open.

**Found by.** An independent tester of the last fixes.
**How it showed.** Both had a deadline, so both were planned first. Both got 200, and one answer was about the other's places.
**What caused it.** The places are compared as a request arrives, and not again in the transaction that starts the drain.
**What was tried.** Nothing was built, for lack of time. The `gangway` command draws a new id each time, and the answer names its places.
**The test.** `tests/defects/answers/two_requests_with_one_id_get_one_drain.py`
