# A suspended domain is resumed
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A domain that was suspended in its last rounds ran after an abort. Another, suspended while its daemon was dead, was resumed by the next daemon.
**What caused it.** libvirt resumes whatever was running at Begin. A hold that a dead daemon had left was trusted whatever had happened since.
**The fix.** A cancellation suspends the domain again; it runs for some milliseconds in between. An inherited hold of a source does not resume a user's pause, unless libvirtd has restarted too, which hides the reason.
**The test.** `tests/e2e/test_domain_events.py::test_a_domain_is_paused_afterwards_only_if_its_user_suspended_it`, `tests/defects/meanwhile/restarted_daemon_resumes_suspended_domain.py`
