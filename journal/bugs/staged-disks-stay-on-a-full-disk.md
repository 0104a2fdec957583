# Staged disks stay while a guest's disk finds no room
Cause: paused. State: fixed.

**Found by.** An independent test of the clients and of local disks.
**How it showed.** A staging put 1 GiB on a host, whose file system then filled up. A guest of that host lost writes to ENOSPC.
**What caused it.** Staged pages were erased from a full disk. Staged files gave way only to a move.
**The fix.** While a host has hints, it looks at their file systems each second. Below half of the reserve it erases those that nobody writes, until the reserve is free again. At the whole reserve, a staging that just fits would be erased by a guest's next write.
**What it cost.** A walk through the disk directories after a copy begins. The staging's own report still calls that guest staged; the dry run does not.
**The test.** `test_a_staged_disk_gives_way_on_a_full_disk_and_a_plan_counts_what_is_not_staged` in `tests/e2e/test_staged_disks.py`
