# A second copy that has long gone prevents a restart
Cause: down. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** A domain was started on a second host for a moment. When its own host later lost power, it was given up and lost its autostart. Seeds 9007987 and 9016539 of `--domains` met it too.
**What caused it.** A host's claim to run a domain was never withdrawn, and recovery believed it.
**The fix.** The coordinator asks that host, and clears the claim. If both hosts go on running the domain, there is an event, a line in `status` and an alert.
**The test.** `tests/e2e/test_restart_gate.py::test_a_second_copy_is_reported_and_once_it_has_gone_it_prevents_no_restart`
