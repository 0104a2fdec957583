# A source that has restarted says that it has checked disks that it has not read
Cause: answers. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The source's daemon was killed after the handover. Its successor checked the memory, and reported `CHECKED`.
**What caused it.** The digests of the disks' chunks had ended with the first daemon.
**The fix.** It reports `SKIPPED`, as for a source that has lost power. Now it does so only if it [has no note of them](restarted-source-never-checks-its-disks.md).
**The test.** `tests/e2e/test_check_of_left_disks.py`
