# With virtlockd, no running domain with a local disk moves
Cause: stalls. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The dry run passed, and each attempt failed: "another program (virtlockd) writes to" the disk.
**What caused it.** Without a lockspace, virtlockd opens the disk itself for writing, to lock it.
**The fix.** That program counts only if it really writes. It cost nothing.
**The test.** `tests/e2e/test_last_copies.py`
