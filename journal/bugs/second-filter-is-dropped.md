# The API drops the second value of a parameter
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** `GET /v1/vms?on=r02&on=r01` gave 200 and no guest, although r01 had one.
**What caused it.** `Routes::fill()` keeps the first value of each name.
**The fix.** Such a request gets 400.
**The test.** `tests/defects/answers/second_filter_is_dropped.py`
