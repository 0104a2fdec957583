# A suspend during a move is undone if libvirtd restarts
Cause: meanwhile. State: partly fixed.

**How it showed.** A domain was suspended in the last rounds of its move, and the source's libvirtd was killed. The domain ran again when libvirtd returned.
**What caused it.** libvirt resumes a domain whose migration it ends. Gangway suspends it again, but only if it could ask for its state and suspend it just then.
**The fix.** The attempt remembers a suspend that its watch has seen. If libvirtd fails, the domain's hold says that a suspend is owed, and it is made when libvirtd is back. The guest runs for that moment.
**What is left.** A suspend is not known for one if libvirtd fails within 50 ms, or if it comes when QEMU may stop the guest by itself; the guest then runs on.
**The test.** `tests/e2e/test_domain_events.py::test_a_suspend_in_the_last_rounds_outlasts_a_restart_of_libvirtd`. For what is left, `tests/defects/meanwhile/suspend_just_before_libvirtd_fails_is_undone.py`.
