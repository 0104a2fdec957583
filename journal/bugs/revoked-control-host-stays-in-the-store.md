# A revoked control host stays a member of the store
Cause: store. State: partly fixed.

**Found by.** An independent tester of the operator's tools.
**How it showed.** A control host was revoked as the documents say. Its etcd went on receiving every record, the vaults' keys too, and its writes were committed.
**What caused it.** etcd applies the revocation list only to connections that it accepts. The other members went on calling the revoked one.
**The fix.** A supervisor that gets no answer from another calls that member's peer port. If it is shown a revoked certificate, it takes the turn to rejoin, and removes the member.
It does so only if every member has its vote, and those with valid certificates that serve are a majority of them all. etcd shows a rotated certificate at once, so a rotation removes nobody.
**Its cost.** While any certificate is revoked, each supervisor asks the others for their state every 3 s. A member whose certificate is revoked before its new one is in place rejoins with an empty log.
A revoked member stays while the store needs its vote, and of five only one is out at a time.
**What it does not cover.** A host that has been taken over can hide its certificate from the supervisors, and then stays a member. docs/security.md says what to do. This has no test.
**The test.** `Supervisor.RemovesARevokedMemberWhichRejoinsWithANewCertificate` and `Supervisor.KeepsItsMembersThroughARotationAndWhileMostAreRevoked`
