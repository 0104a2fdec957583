# An arriving domain holds up other moves, under libvirt 11
Cause: paused. State: fixed.

**Found by.** A measurement of why the uplink was idle for a second in each drain.
**How it showed.** Moves of over 20 s were aborted, and three pauses took 1.1 to 1.2 s.
**What caused it.** libvirt 11 gives an arriving domain's XML only when it has arrived, and a destination read the XML of all its domains.
**The fix.** It [reads libvirt's files](../early-definition.md#nobody-asks-libvirt-about-an-arriving-domain) instead.
**The test.** `tests/e2e/test_libvirt_jobs.py`, under `tests/libvirt/backports`
