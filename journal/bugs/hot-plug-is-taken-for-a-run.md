# A paused arrival with many processors is taken to have run, and stays paused
Cause: paused. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** The destination's daemon died after Finish, and four devices were plugged into a domain with 64 processors. The next daemon took the pause for a user's.
**What caused it.** The test for a run added up the time of all processors, and each does a little work for a hot-plug.
**The fix.** It goes by the busiest processor.
**The test.** `tests/defects/paused/hot_plug_is_taken_for_a_run.py`
