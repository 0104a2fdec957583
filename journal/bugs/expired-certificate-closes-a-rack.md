# One expired certificate closes a whole rack
Cause: stalls. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** No guest could enter a rack whose leader's certificate had expired, and every host was listed as live.
**What caused it.** Open connections outlive a certificate, so the leader kept its rack although nobody could dial it.
**The fix.** A host whose own certificate has expired leaves its rack, logs why, and returns when the certificate is replaced. It is unreachable meanwhile, so its open moves are aborted.
**The test.** `tests/defects/stalls/one_expired_certificate_blocks_a_rack.py`
