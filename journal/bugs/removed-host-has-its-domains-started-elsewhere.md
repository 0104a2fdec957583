# A host from which Gangway was removed has its domains started elsewhere
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** After `apt remove gangway` the host was shut down. Its domain was booted on another host, and then autostarted on its own.
**What caused it.** The package deleted the guard, and told the ledger nothing.
**The fix.** `prerm` runs `gangwayd leave`, which gives up the domains. The hook is deleted only if no note is left. `gangway host forget` removes a host and its records.
The control hosts must now be the last to lose the package.
**The test.** `tests/e2e/test_restart_gate.py::test_the_guard_is_put_back_and_goes_only_with_a_host_that_has_given_up_its_domains`, `tests/defects/doubled/removed_host_has_its_domains_started_elsewhere.py`
**Later.** `removed_host_has_its_domains_started_elsewhere.py` was deleted with the feature that it tested.
