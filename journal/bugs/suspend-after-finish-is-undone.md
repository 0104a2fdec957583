# A destination's next daemon resumes a domain that others have resumed and suspended
Cause: meanwhile. State: partly fixed.

**Found by.** An independent tester of the fixes for a daemon's death in a domain's handover.
**How it showed.** The destination's daemon died just after Finish. An administrator resumed the domain, and it was later suspended on purpose. The next daemon resumed it.
**What caused it.** The hold was still there, and libvirt gives the pause after Finish the same reason as a user's.
**The fix.** After Finish the daemon notes how long QEMU's processors have run (`FinishNote`). If they have run for 10 ms more since, the guest has run, and the pause is a user's. Memory would not tell, since loading the devices may write to it.
That also holds after a restart of libvirtd. At first it did not, since the daemon went on to ask whether libvirtd was older than the hold. That matters only for a pause that may be a migration's.
In doubt the domain is resumed: after a shorter run, if the daemon died during Finish, or if the kernel has no `schedstat`.
**Still open.** In those cases the suspension is lost. `tests/defects/meanwhile/suspend_is_undone_after_a_death_in_finish.py` shows the death during Finish, and is expected to fail.
**What it costs.** The pause reads a file of `/proc` for each of QEMU's threads, and another for each processor.
**The test.** `tests/defects/meanwhile/suspend_after_finish_is_undone.py`, also with `empty`, and `suspend_after_finish_is_undone_if_libvirtd_restarts.py`
