# A domain that is stopped and started at once can be forgotten with its host
Cause: down. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A domain was destroyed and started again before its host had reported the stop. For up to 5 s it then had neither a record nor a note. A loss of power left it off and unlisted.
**What caused it.** libvirt's hook noted that a domain [runs unseen](domain-is-forgotten-before-its-new-host-has-seen-it.md) only if it had no note, and the earlier instance's was still there. The host also took 5 s to look at the domain again.
**The fix.** The hook notes every start but a move's. That outlasts the earlier note, unless the domain may run elsewhere. The host looks twice a second for 5 s after an instance has ended. It costs one synced file for each restart by Gangway.
**The test.** `tests/e2e/test_restart_traces.py::test_a_domain_that_is_started_again_is_kept_if_its_host_is_lost_between_its_records`
