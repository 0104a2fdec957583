# A destination deletes the only copy when the source comes back without its disks
Cause: deleting. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The source lost power just before the handover, and booted with a dead disk of images. At its first question to the ledger, the destination deleted its whole copy.
**What caused it.** The destination waited only until the source had heard its verdict, and not until it had found its disks.
**The fix.** A source with local disks waits, by the ledger's record, until it has looked. If a disk is missing, both ends wait for `vm settle`. It costs one more write to the store for each abort.
A review of the first fix found that it waited for a disk that the owner had removed. It also meant to wait only after a reboot, but compared a boot id that the server leaves empty. To wait always is the safer rule, and stays.
**The test.** `tests/e2e/test_last_copies.py`, and `DomainMove.WithLocalDisksIsKept*`
