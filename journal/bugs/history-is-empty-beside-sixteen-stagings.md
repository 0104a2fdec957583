# Beside 16 stagings, a drain has no history
Cause: answers. State: fixed.

**Found by.** An independent review of the limits.
**How it showed.** Ten seconds of a drain had one point in the history of its uplinks.
**What caused it.** 16 histories were kept, and the oldest went first. With 17 open, each pushed out the next, every second.
**The fix.** Every open drain keeps its history, and so do the last 20 that have finished. The limit of 250 open drains bounds it.
**The test.** `tests/defects/bounds/history_is_empty_beside_sixteen_stagings.py`, and `History.KeepsEveryOpenDrainAndTheLatestToFinish`
