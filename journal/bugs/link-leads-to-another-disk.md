# A link gives a running guest an old copy of its disk
Cause: disks. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Each rack's images directory was a link to its own folder on shared storage. The guest went on with last year's copy.
**What caused it.** The source resolved the link, and the destination was asked about the source's folder.
**The fix.** The need names the path as the XML has it, so the dry run refuses the move. The comparison of open files would too.
**The test.** `tests/e2e/test_domain_disks.py::test_a_path_that_leads_to_another_disk_is_refused`
