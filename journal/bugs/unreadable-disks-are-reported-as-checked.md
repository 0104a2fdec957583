# Old disks that could not be read are reported as checked
Cause: disks. State: fixed.

**Found by.** A review of a record of clients' requests.
**How it showed.** The source's disk began to fail just after the handover. The report said `CHECKED`, with no page wrong, and so hid a write that the test had planted.
**What caused it.** The check of the disks answered "unknown", and its caller made that 0. A restarted daemon had its own path, which was right.
**The fix.** A move counts as checked only if its memory and its disks were both read, or a difference was found.
**The test.** `test_the_check_is_skipped_if_the_old_disks_cannot_be_read`
