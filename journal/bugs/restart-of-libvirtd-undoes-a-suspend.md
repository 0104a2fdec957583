# A suspend during a move is undone if libvirtd restarts
Cause: meanwhile. State: partly fixed.

**How it showed.** A domain was suspended in the last rounds of its move, and the source's libvirtd was killed. The domain ran again when libvirtd returned.
**What caused it.** libvirt resumes a domain whose migration it ends. Gangway suspends it again, but only if it could ask for its state and suspend it just then.
**The fix.** The attempt remembers a suspend that its watch has seen. If libvirtd fails, the domain's hold says that a suspend is owed, and it is made when libvirtd is back. The guest runs for that moment.
If the watch, which looks every 50 ms, finds libvirtd dead, it asks QEMU itself, whose monitor is free then (`guest/libvirt/run_state.h`). QEMU says "paused" only after a `stop`, and the attempt knows whether it has asked for one.
So a guest that nobody suspended is never left paused. libvirt's status file would not do: it gives QEMU's own stop the same reason. It costs at most 2 s in the abort, if libvirtd hangs or is back already.
**What is left.** If libvirtd is back before the daemon looks, it has resumed the guest, and nothing tells of the suspend. That takes a daemon that is stalled or down. QEMU also forgets the suspend once it begins to save the devices, which is [the pause](suspend-in-the-pause-is-lost.md).
**The test.** `tests/e2e/test_domain_events.py::test_a_suspend_in_the_last_rounds_outlasts_a_restart_of_libvirtd`, and `tests/defects/meanwhile/suspend_just_before_libvirtd_fails_is_undone.py`.
For what is left, `tests/defects/meanwhile/suspend_is_undone_while_the_daemon_stalls.py`.
