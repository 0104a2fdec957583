# A client that follows the events misses some
Cause: answers. State: fixed.

**Found by.** An independent review of the clients and the API.
**How it showed.** With six writers and no fault, clients of `GET /v1/events?after=LAST` never got 15 to 39 of 901 events.
**What caused it.** An event is numbered before its transaction, and transactions commit in another order. A list could have event N+1 and not yet N.
**The fix.** A list waits for the events that are being written, for up to 5 s, and ends before the first that is still on its way.
**The test.** `tests/defects/answers/follower_misses_events.py`. It shows the race by volume, and cannot fail on a right system.
