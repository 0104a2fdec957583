# A destination deletes the only copy when the source comes back without its disks
Cause: deleting. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The source lost power just before the handover, and booted with a dead disk of images. At its first question to the ledger, the destination deleted its whole copy.
**What caused it.** The destination waited only until the source had heard its verdict, and not until it had found its disks.
**The fix.** A source that has rebooted waits, by the ledger's record, until it has looked. If a disk is missing, both ends wait for `vm settle`. It costs one more write to the store after such a reboot.
**The test.** `tests/e2e/test_last_copies.py`, and `DomainMove.WithLocalDisksIsKept*`
