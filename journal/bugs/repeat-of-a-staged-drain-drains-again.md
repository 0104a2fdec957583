# A repeated `request_id` drains a rack again, if its drain used a staging
Cause: answers. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** Once the drain was no longer kept, its request got 200 in place of 409, and emptied the rack again.
**What caused it.** The drain is retired under the id of its staging, and `drain_of_request()` passes over an event whose drain is gone.
**The fix.** None yet. That event could refuse the request.
**The test.** `tests/defects/answers/repeat_of_a_staged_drain_drains_again.py`
