# A source that has restarted says that it has checked disks that it has not read
Cause: answers. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The source's daemon was killed after the handover. Its successor checked the memory, and reported `CHECKED`.
**What caused it.** The digests of the disks' chunks had ended with the first daemon.
**The fix.** It reports `SKIPPED`, as for a source that has lost power. The disks are still not read again, and stay as `.old` files.
**The test.** `tests/e2e/test_last_copies.py`
