# A revoked certificate that no member has used keeps its connection to etcd
Cause: hostile. State: fixed.

**Found by.** Independent reviews of the clients and of the store.
**How it showed.** A control certificate for backups, or one that was replaced before the other members had seen it, still read and wrote 60 s after its revocation.
**What caused it.** etcd checks the list only at a handshake, and was restarted only for certificates that a supervisor had been shown.
**The fix.** Whenever the list gains an entry, each supervisor [ends all of its etcd's connections](../store-trust.md).
**Its cost.** Each revocation, even a viewer's, makes the members and the control daemons connect again.
**The test.** `Supervisor.ARevokedCertificateThatNoMemberHasUsedLosesItsConnectionWithoutARestart`, and the two scripts `tests/defects/guards/connections_outlive_*`.
