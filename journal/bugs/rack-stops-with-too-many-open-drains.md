# A rack stops once 257 drains are open
Cause: stalls. State: fixed.

**Found by.** An independent review of the pages of `67402373`.
**How it showed.** Its hosts discarded their leader's views, and no guest moved.
**What caused it.** Only the hosts had a limit.
**The fix.** A drain or staging beyond 250 is refused when it is asked for.
**The test.** `tests/defects/bounds/rack_stops_with_257_open_drains.py`, `tests/integration/control/routes_test.cc`
