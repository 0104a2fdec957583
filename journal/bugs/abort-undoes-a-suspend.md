# An abort or a late pause undoes a suspend, as does an old machine's move
Cause: meanwhile. State: fixed.

**Found by.** An independent record of domains under load and faults. The review of guests' memory found it too.
**How it showed.** A domain was suspended in its last rounds, and ran again after a cancelled pause. A `pc-i440fx-2.3` also arrived running.
**What caused it.** Any stop was taken for QEMU's own once QEMU had made a second pass, even one from long before. Only the saved devices put that right, and an old machine's have no run state.
**The fix.** [One function](../watch.md#who-has-stopped-the-guest) reads QEMU's events in their order. It also keeps a suspend through `virsh domjobabort`.
**The test.** `tests/defects/watch/late_pause_resumes_a_suspended_domain.py`, `suspend_of_an_old_machine_is_undone.py`, and `tests/unit/libvirt/job_history_test.cc`
