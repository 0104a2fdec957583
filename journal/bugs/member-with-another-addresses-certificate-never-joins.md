# A replacement at a new address never joins, and nothing says why
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** It kept its old certificate, which `--check` called valid. It never got a vote in a store of over 20,000 writes. `--check` also passed a revoked certificate, and another authority's.
**What caused it.** The leader must call a member to send it a snapshot, and then checks the address in its certificate. Nothing else did.
**The fix.** `--check` verifies the chain, the list and that address. The supervisor logs a wrong address, but starts, since a member with its log can still vote. The procedure has the missing step.
**The test.** `ConfigTest.ACheckFindsACertificateThatPeersWouldRefuse`
