# The holders of a revoked intermediate keep their open connections
Cause: hostile. State: fixed.

**Found by.** A developer, by reading.
**How it showed.** Only in its unit test. An open connection's peer had no intermediates, so only a new handshake was refused.
**What caused it.** `peer_identity()` did not pass the verified chain on, although [the earlier fix](revoked-intermediate-is-still-trusted.md) relied on it.
**The fix.** It does.
**The test.** `CredentialsTest.AnOpenConnectionKnowsTheIntermediatesThatCanRevokeIt`
