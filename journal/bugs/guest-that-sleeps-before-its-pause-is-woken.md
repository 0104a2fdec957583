# A guest that goes to sleep just before its pause is woken
Cause: meanwhile. State: partly fixed.

**Found by.** An independent review of guests' memory, devices and disks.
**How it showed.** The guest was awake at its destination. A race missed the moment in 17 drains, so the script holds the daemon's calls to libvirtd after its last look at the guest.
**What caused it.** QEMU 7.2 itself wakes a guest to save it.
**What was tried.** The guest's state is [checked](guest-that-sleeps-before-its-pause-is-killed.md) just before QEMU may go on, but the guest still runs then. Stopping it first would send all that it has written since the job began [through the pause](../watch.md#a-perform-that-never-returns). Only the guest can go back to sleep.
**The later fix.** [Perform is no longer run](../no-stream.md), so nothing wakes a guest that libvirt knows to be asleep. One that falls asleep while the stop is on its way to QEMU is still woken, since libvirt then has the wrong state.
**The test.** `tests/e2e/test_domain_jobs.py::test_a_guest_that_goes_to_sleep_just_before_its_pause_sleeps_on`
