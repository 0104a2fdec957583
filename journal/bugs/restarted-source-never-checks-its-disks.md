# A source whose daemon restarts after the handover never reads its disks again
Cause: disks. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** A write that no bitmap had seen went unreported, and its file became an ordinary `.old` copy.
**What caused it.** The digests of the chunks ended with the daemon.
**The fix.** Each seal [notes them in `run_dir`](../check-of-left-disks.md). The next daemon compares the disks with that note, also if the move has committed meanwhile or the paused copy has gone.
**The test.** `tests/e2e/test_check_of_left_disks.py`
