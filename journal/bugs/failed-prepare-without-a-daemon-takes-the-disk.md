# A failed Prepare leaves a guest's disk to root if the daemon has died
Cause: arrival. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The disk of the running guest stayed root's.
**What caused it.** Only the destination's daemon knew the owners.
**The fix.** The mark of the spare copy has them, and the hook `stopped` gives the files back. It opens each, and changes only the inode that was noted. A write can still fail [in between](../owners-in-prepare.md).
**The test.** `tests/defects/disks/failed_prepare_without_a_daemon_takes_the_disk.py`
