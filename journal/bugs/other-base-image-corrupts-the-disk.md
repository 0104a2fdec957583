# Another file of the base image's name changes the disk under a running guest
Cause: disks. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The destination had a later download of the base image. The unwritten parts of the disk changed.
**What caused it.** Any file of that name would do for what the guest only reads.
**The fix.** The need has the file's size. In a move, two different files must have the same SHA-256, which costs each host one reading of each version of the file. A version is known by its size and its times.
A restart on another host cannot ask the lost host, and goes by the size and the time of change. With a copy that has not kept that time, the domain waits for its own host.
**The test.** `tests/e2e/test_domain_disks.py::test_what_only_the_open_files_show_aborts_the_move`, and `test_a_lost_domain_is_restarted_only_on_a_copy_of_its_base`
