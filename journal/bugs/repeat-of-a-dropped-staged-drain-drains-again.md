# The repeat of a staged drain that is no longer kept drains its rack again
Cause: answers. State: fixed.

**Found by.** An independent review of the record of `5a4d5427`.
**How it showed.** A drain adopted a staging, and ended. Its rack was uncordoned. After 20 other drains, its request was repeated with the same `request_id`. That got 200 in place of 409, and cordoned the rack.
**What caused it.** Only an event links such a request to its drain. `drain_of_request()` skips the event if the drain has been dropped, and then looks for a retired drain under the id that the request would have made.
**The fix.** It is [the same bug](repeat-of-a-staged-drain-drains-again.md) as another review's.
**The test.** `tests/defects/answers/repeat_of_a_dropped_staged_drain_drains_again.py`
