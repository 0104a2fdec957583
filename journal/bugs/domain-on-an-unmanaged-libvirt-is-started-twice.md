# A domain that runs on a host with no `libvirt_uri` is started a second time
Cause: doubled. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1e4d972` first describes it.
**How it showed.** A domain had been started on such a host. When its former host lost power, Gangway booted it on a third.
**What caused it.** The search before a restart asked only hosts with a `libvirt_uri`, although the others can read which domains their libvirt runs.
**The fix.** They are asked too. One that is silent now delays restarts on other hosts, as any host with libvirt does.
**The test.** `tests/e2e/test_restart_evidence.py::test_a_host_without_libvirt_uri_is_asked_too`
