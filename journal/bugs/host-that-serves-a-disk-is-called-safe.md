# A host that serves its guest's disk is called safe
Cause: safe. State: fixed.

**Found by.** An independent review on stock hosts.
**How it showed.** The XML named the host by its name. With that host off, the moved guest had no disk.
**What caused it.** Only the spellings of localhost counted as the own host.
**The fix.** The name is resolved, and compared with the host's addresses. A host that serves other hosts' guests is still not noticed.
**The test.** `tests/defects/safe/host_that_serves_a_disk_is_called_safe.py`
