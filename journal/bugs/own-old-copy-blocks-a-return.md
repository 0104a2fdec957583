# A disk's own old copy takes the room that its return needs
Cause: answers. State: fixed.

**Found by.** An independent test of the clients and of local disks.
**How it showed.** A host's images took over half of its disk. After its drain, `uncordon --return` refused the domain for lack of room, and did not say that a hidden file had it.
**What caused it.** Only hints gave way to a move. The returning disk was written beside its old copy.
**The fix.** If only that makes room, [the disk's own old copies give way](../room-for-local-files.md#old-copies). The dry run counts them as free for that domain.
**What it cost.** During such a return there is no old copy to fall back on.
**The test.** `test_a_returning_disk_takes_the_room_of_its_own_old_copy_and_of_no_other` in `tests/e2e/test_room_for_local_files.py`
