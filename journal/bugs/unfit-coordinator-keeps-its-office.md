# A coordinator whose certificate is expired or revoked keeps its office
Cause: stalls. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** The other control hosts sent every client to it, and TLS failed.
**What caused it.** Its old connections to the store went on carrying its heartbeats.
**The fix.** Such a host, or one that another machine has replaced, does not stand, and its heartbeat no longer counts. If its own list lacks the revocation, the others take over by theirs. The case of a replaced machine has no test.
**The test.** `tests/e2e/test_unfit_coordinator.py`, `tests/defects/store/one_expired_control_certificate_stops_every_command.py`
