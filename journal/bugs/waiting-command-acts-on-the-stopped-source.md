# A command that waited for a move succeeds on the stopped source
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A disk snapshot, `autostart --disable` and `undefine` reported success, and never reached the guest.
**What caused it.** The source's copy was stopped, which ended the job, and only later undefined. After a first fix that was still so if the definition had been edited after the pause, had a managed save, or named its TPM's path.
**The fix.** A copy is kept first, with the managed save and the TPM's state, and libvirt's Confirm stops and undefines in one step. So a late edit no longer stays defined at the source. A `kept` event names its copy.
**The test.** `tests/e2e/test_domain_events.py::test_a_command_that_waits_for_the_move_does_not_succeed_on_the_stopped_source`, and `tests/e2e/test_domain_images.py::test_late_changes_of_a_definition_are_neither_lost_nor_falsely_confirmed`
