# A hostile source makes a file writable that its domain may only read
Cause: hostile. State: fixed.

**Found by.** An independent review of the fixes for returning daemons.
**How it showed.** A drained domain overwrote its destination's kernel image after its next boot.
**What caused it.** [The fix that lets a definition follow the running disks](snapshot-of-an-arrived-domain-is-forgotten.md) copied a read-only disk's file into a writable disk of the saved XML, after both had been checked.
**The fix.** A writable disk follows only a disk that the running domain writes, and so that was checked for writing.
**The test.** `tests/defects/hostile/followed_disk_makes_a_read_only_file_writable.py`
