# A host that has lost its `libvirt_uri` is never safe
Cause: stalls. State: fixed.

**Found by.** The full tests, before any release had it.
**How it showed.** Its drain ended after a minute, since its libvirt "could not be asked".
**What caused it.** Hosts had begun to sign their lists of domains, but such a host answers in another place.
**The fix.** It signs there too.
**The test.** `test_a_host_without_libvirt_uri_is_not_safe_while_a_domain_runs_there`
