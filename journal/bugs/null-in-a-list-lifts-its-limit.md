# A null in a list makes a request apply to all racks or guests
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** A prune with `"guests": [null]` and an age deleted the image of every guest. A drain with `"to": [null]` was started with no limit on its destinations.
**What caused it.** Protobuf's parser of JSON drops a null from a list, and an empty list means any.
**The fix.** Such a request gets 400.
**The test.** `tests/defects/answers/null_in_a_list_lifts_its_limit.py`
