# A guest that goes to sleep just before its pause is killed
Cause: meanwhile. State: fixed.

**Found by.** An independent review of guests' memory, devices and disks.
**How it showed.** QEMU 10 crashed in a later abort, or could not be woken. With libvirt 9.0 the move hung.
**What caused it.** QEMU 7.2 wakes a guest to save it, after which Perform waits for a stop that it has missed. QEMU 10 reports a resume of the guest that sleeps on, and cannot resume it at all once its save is complete.
**The fix.** The guest's state is checked before QEMU may complete its save, and QEMU itself is asked as a job begins. A Perform that waits is given its stop. A guest whose sleep libvirt has lost track of is woken.
**The test.** `tests/e2e/test_domain_jobs.py::test_a_guest_that_goes_to_sleep_just_before_its_pause_sleeps_on`
