# With five control hosts, `--abandon` leaves the store down
Cause: store. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** Empty members died at their start, round after round, or waited for each other for ever.
**What caused it.** They were given the members that a survivor listed while it replayed its log, and were started together.
**The fix.** They start one at a time, once that list has not changed for a second, and at first not at all if the logs are a majority. The wait for
an election is bounded even if all run.
**The test.** `tests/defects/store/abandon_with_five_members_keeps_the_store_down.py`, `tests/defects/store/two_empty_members_wait_for_each_other.py`
