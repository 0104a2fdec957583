# A repeated `request_id` drains a rack again, if its drain used a staging
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** Once the drain was no longer kept, its request got 200 in place of 409, and emptied the rack again.
**What caused it.** The drain is retired under the id of its staging, and `drain_of_request()` passes over an event whose drain is gone.
**The fix.** That event refuses the request. Before such an event is dropped, the id that its request would have made is retired.
**The test.** `tests/defects/answers/repeat_of_a_staged_drain_drains_again.py`
