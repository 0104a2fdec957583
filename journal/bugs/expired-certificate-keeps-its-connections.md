# An expired certificate keeps its open connections
Cause: hostile. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** 30 s after its expiry, a host's calls were answered, and it registered.
**What caused it.** Each kind of connection had its own check, and only the API's knew of expiry. A daemon without `tls.revoked` checked nothing.
**The fix.** All ask `net::refusal_of()`. etcd's connections are ended when a certificate expires that a member has shown, and [otherwise within an hour](unknown-expired-certificate-keeps-its-connection-to-etcd.md).
**Its cost.** Connections that were made with a replaced certificate end at its old date, so a move may abort then.
**The test.** The two scripts `tests/defects/guards/connections_outlive_*`.
