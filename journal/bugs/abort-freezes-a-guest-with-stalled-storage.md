# An abort freezes a guest whose storage has stalled unnoticed
Cause: paused. State: fixed.

**Found by.** The developer of the check for stalled storage.
**How it showed.** Under QEMU 7.2, a move that was cancelled in its last rounds held its guest up until the storage answered.
**What caused it.** That QEMU waits for all disks, with its main lock, whenever a migration ends. Gangway put the end off only if its last check had found the stall.
**The fix.** Each abort before the pause tries the disks first. If they do not answer in 2 s, the job ends once they do.
**The test.** `tests/e2e/test_domain_storage.py::test_an_abort_does_not_freeze_a_guest_whose_disks_server_has_stalled`
