# A command that waited for a move succeeds on the stopped source
Cause: meanwhile. State: partly fixed.

**How it showed.** A disk snapshot, `autostart --disable` and `undefine` reported success, and never reached the guest.
**What caused it.** The source's copy was stopped, which ended the job, and only later undefined.
**The fix.** If the definition is to go, a copy is kept first, and libvirt's Confirm stops and undefines in one step. That also removes a TPM's local state.
The gap is left where the definition must stay because it was edited after the pause, where it has a managed save, and where a TPM's state is on shared storage other than NFS, which libvirt might delete.
**The test.** `tests/e2e/test_domain_events.py::test_a_command_that_waits_for_the_move_does_not_succeed_on_the_stopped_source`. What is left: `tests/defects/meanwhile/waiting_command_acts_on_an_edited_source.py`
