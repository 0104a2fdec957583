# A move never commits if `copies` is lowered during its drain
Cause: stalls. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** After a failed first sync the move stayed uncommitted with every host live, and its rack was never safe.
**What caused it.** The commit needs the drain's `copies`, but the repair ordered the coordinator's.
**The fix.** An uncommitted image gets the higher of the two.
**The test.** `tests/defects/stalls/lowered_copies_strand_a_move.py`
