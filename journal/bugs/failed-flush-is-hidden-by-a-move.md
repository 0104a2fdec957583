# A move hides a flush that has failed
Cause: disks. State: fixed.

**Found by.** An independent check of the move without QEMU's stream, before any release had it.
**How it showed.** A guest moved although its host had lost one of its writes before the drain, or while every flush of its NBD disk failed.
**What caused it.** The agent watched the page cache with descriptors of its own. They saw only later errors, and only of local files.
**The fix.** The pause [asks QEMU itself](../no-stream.md) to flush each disk.
**The test.** `test_a_guest_stays_if_its_host_has_lost_one_of_its_writes` in `tests/e2e/test_domain_storage.py`.
