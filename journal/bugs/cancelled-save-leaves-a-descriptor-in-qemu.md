# Each cancelled pause leaves a descriptor in QEMU
Cause: stalls. State: fixed.

**Found by.** A reading of QEMU's source, before any release had the move without QEMU's stream.
**How it showed.** After a cancelled pause, QEMU still had the deleted FIFO open, and kept a buffer.
**What caused it.** Gangway ended the save by closing the FIFO. QEMU does not close the file of a save that has failed before its last write.
**The fix.** A cancelled save is [read to its end](../no-stream.md#a-save-that-anybody-may-end). If the daemon dies in the pause, the save still fails.
**The test.** `test_a_cancelled_save_leaves_no_file` in `tests/e2e/test_domain_jobs.py`.
