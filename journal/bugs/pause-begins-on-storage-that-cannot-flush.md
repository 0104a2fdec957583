# A pause begins on storage that reads but cannot flush
Cause: paused. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The move stopped the guest, although QEMU's flush would have hung.
**What caused it.** The check before a stop only read.
**The fix.** It also calls `fdatasync` on each file that the guest writes. The guest runs meanwhile. That was not timed.
**The test.** `tests/e2e/test_domain_storage.py::test_no_pause_begins_while_a_disks_file_system_reads_but_cannot_flush`
