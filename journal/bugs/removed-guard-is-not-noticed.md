# The guard is removed, and a domain with autostart runs twice
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A tool removed Gangway's hook. The host lost power, its domain was restarted elsewhere, and libvirt autostarted it too when the host returned.
**What caused it.** The daemon looked at the hook only as it started.
**The fix.** It looks every 5 s, at the notes too, writes the hook again, and has libvirtd reload. A daemon that is down is [another bug](guard-removed-while-the-daemon-is-down.md).
**The test.** `tests/e2e/test_restart_gate.py::test_the_guard_is_put_back_and_goes_only_with_a_host_that_has_given_up_its_domains`
