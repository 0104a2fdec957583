# A guest that panics in its last rounds stays paused
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `on_crash=restart`, a watchdog's `dump` and `on_poweroff=restart` were never carried out. The drain said "safe".
**What caused it.** libvirt's action waited for the job, and the move took the stop for a suspend. During a migration libvirt gives every stop the same reason.
**The fix.** `Attempt` hears QEMU's own events, and cancels the job within 50 ms. The state that QEMU saves with the devices is checked before the root. libvirt resumes the guest as it cancels,
and then calls a restarted one crashed, so Gangway suspends and resumes that once. It costs one more connection to libvirtd for each move, and two more calls in the pause.
**The test.** `tests/e2e/test_domain_events.py::test_libvirt_can_act_on_what_a_guest_does_in_its_last_rounds`
