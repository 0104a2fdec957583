# A full disk makes the supervisor throw a sound log away
Cause: store. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** One disk was full and another came back empty. The store stayed down, as if two were lost.
**What caused it.** Three failed starts led to a rejoin, which deleted the log first. A member that was rejoining counted as a lost disk.
**The fix.** On a full disk the member waits. A rejoin needs room for a second log, and keeps the first until it has caught up. A learner is no lost
disk.
**The test.** `tests/defects/store/one_full_and_one_lost_disk_stop_the_store.py`
