# A renewed intermediate stops the store at its old date
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** The control hosts' intermediate was renewed in time. After the old date, a drain lost all three members to "bad certificate".
**What caused it.** etcd reads whom it trusts only as it starts. By reading, a daemon also kept its old intermediates in mind, so to revoke those made every coordinator unfit.
**The fix.** The members [restart in turn](../store-trust.md) when the issuer changes. A daemon takes the intermediates from its new certificate.
**The test.** `Supervisor.EachMemberRestartsForARenewedIssuer`, `Supervisor.TheMembersFollowAnIssuerWithANewKey`, `Supervisor.MembersRestartInTurnAndOnlyWithAVoteToSpare` and `CredentialsTest.AHolderKnowsTheIntermediatesOfItsRenewedCertificate`.
