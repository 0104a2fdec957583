# Two requests succeed without an answer
Cause: answers. State: fixed.

**Found by.** The independent tester who made the fifth check of the promises.
**How it showed.** `vm list --json` and `status` exited with 0 when standard output was a full disk. `GET /v1/drains/nope/history` answered 200.
**What caused it.** The result of `fflush` was not looked at. The history did not look the drain up.
**The fix.** The command exits with 1, unless its reader has merely closed the pipe. The route answers 404.
**The test.** `tests/defects/answers/late_write_undoes_a_later_request.py` and `tests/e2e/test_api.py`
