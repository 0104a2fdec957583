# A backup is reported as a libvirtd that does not answer
Cause: answers. State: fixed.

**Found by.** A check of the promises.
**How it showed.** A domain was in `virsh backup-begin` throughout a drain, which gave up with "libvirtd did not answer".
**What caused it.** libvirt lets Begin wait 30 s for another job, and Gangway gives a call up after 20 s.
**The fix.** The source looks at libvirt's status file before each Begin. It waits 10 s for another job to end, and then aborts the attempt with the kind of that job.
**The test.** `tests/e2e/test_libvirt_jobs.py::test_a_backup_is_named_and_waited_for`
