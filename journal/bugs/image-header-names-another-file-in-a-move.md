# In a move, a qcow2 header leads the destination to another file
Cause: disks. State: fixed.

**Found by.** An independent review.
**How it showed.** A review showed that a header can name any file of the host that opens it, as backing file or as data file.
**What caused it.** The offered XML left out the backing chain, so the destination followed the header.
**The fix.** The destination runs the source's chain, which must end, and checks each file of it against `guests.allow`. A data file is read from the header, checked, and compared like a disk.
So a local base image now needs `guests.allow`. If the server squashes root and the header cannot be read, a data file goes unchecked.
**The test.** `tests/e2e/test_domain_disks.py::test_what_only_the_open_files_show_aborts_the_move`
