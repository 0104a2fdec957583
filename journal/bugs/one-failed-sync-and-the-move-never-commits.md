# After one failed sync, a move never commits
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** One error from `fdatasync`, on the mirror or the destination, left a move uncommitted until that daemon was restarted.
**What caused it.** The log stayed broken for good, and its host still reported room. Two syncs could also overlap, and the kernel tells only one of
them of an error.
**The fix.** Syncs of a log take turns. After a failed one, every unsynced frame is read back, checked and written again. Meanwhile the host reports
no room.
**The test.** `tests/defects/vault/one_failed_sync_and_the_move_never_commits.py`, and the simulator, whose failed syncs drop writes
