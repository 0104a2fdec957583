# The guard is removed, and a domain with autostart runs twice
Cause: doubled. State: fixed.

**How it showed.** A tool removed Gangway's hook. The host lost power, its domain was restarted elsewhere, and libvirt autostarted it too when the host returned.
**What caused it.** The daemon looked at the hook only as it started.
**The fix.** It looks every 5 s, at the notes too, writes the hook again, and has libvirtd reload. If the probe says "on" for a host that has been silent for 5 minutes, its domains with autostart wait for it.
Without a probe that time is not known, and `confirm-off` is taken at its word.
**The test.** `tests/e2e/test_restart_gate.py::test_the_guard_is_put_back_and_goes_only_with_a_host_that_has_given_up_its_domains`
