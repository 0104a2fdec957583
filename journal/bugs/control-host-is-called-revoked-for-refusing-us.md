# A control host is called revoked because it has revoked the coordinator
Cause: answers. State: fixed.

**Found by.** Removing the code that branched on an error's text.
**How it showed.** It was not seen in a cluster. With your own etcd, `gangway status` would have called a control host revoked whose own list named the coordinator.
**What caused it.** The coordinator looked for an error that ended in "certificate revoked". TLS's alert from a peer that refuses us ends in the same words.
**The fix.** `Network::dial()` throws `PeerRevoked`, and only on the verdict of our own check.
**The test.** `Connections.TellARevokedPeerFromOneThatHasRevokedUs`
