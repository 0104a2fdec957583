# A guest that powers off to restart just before its pause is killed
Cause: meanwhile. State: fixed.

**Found by.** An independent review of guests' memory, devices and disks.
**How it showed.** With `on_poweroff=restart`, libvirt's restart waited 30 s for the move's job, and then ended QEMU.
**What caused it.** libvirt heeds no stop of such a guest. At the switchover Perform waits for one, and no abort ends that wait.
**The fix.** Confirm [ends the job under Perform](../watch.md#a-perform-that-never-returns), which gets its stop in a second job once the guest has been restarted.
**The test.** `tests/e2e/test_domain_jobs.py::test_a_guest_that_fails_just_before_its_pause_is_restarted`
