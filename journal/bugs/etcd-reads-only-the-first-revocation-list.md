# A certificate that only the second list revokes can still write to the store
Cause: store. State: fixed.

**Found by.** A developer, while checking docs/security.md against the code.
**How it showed.** While the authority is being replaced, `revoked.pem` has two lists. etcd accepted a control host's certificate that the second had revoked.
**What caused it.** etcd reads only the first list of its file.
**The fix.** etcd reads `store/revoked.pem`. With one list that is a link to `tls.revoked`. With several, the supervisor writes one list with all their serial numbers. Its signature is then wrong, but etcd 3.4 does not check that.
**The cost.** With several lists, a revocation reaches etcd up to a second later, and needs a supervisor that runs and a disk that takes a write.
**The test.** `tests/integration/etcd/member_test.cc::EtcdRefusesACertificateThatOnlyTheSecondListRevokes`
