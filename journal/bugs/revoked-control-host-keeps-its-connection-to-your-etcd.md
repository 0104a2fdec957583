# A revoked control host keeps its connection to a site's own etcd
Cause: store. State: open.

**Found by.** An independent review of a site's own etcd.
**How it showed.** A connection that was made before the revocation still read and wrote the store 30 s after it.
**What caused it.** etcd reads its list of revocations only at a handshake.
**What was tried.** For Gangway's own store, [the supervisors restart etcd](../store-revocation.md). For a site's own, `gangway status` fails while a revoked control host answers.
**The fix.** None is possible within Gangway, which is only a client there. etcd has no call that ends another client's connection.
Its roles are checked at each request, but its JSON gateway [takes no user from a certificate](https://etcd.io/docs/latest/dev-guide/api_grpc_gateway). With passwords, a control host that could take another's access away could also keep its own.
The site must restart its members, as the manual says. The script's control shows that this works.
**The test.** `tests/defects/store/revoked_control_host_keeps_its_connection_to_your_etcd.py`
