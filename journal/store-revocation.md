# Cutting a revoked member off

**The problem.** Until [its removal](store-removal.md), a revoked control host [read and wrote every record](bugs/revoked-control-host-stays-in-the-store.md).
Both earlier tries changed etcd's members, which takes a majority to undo, and so could stop the store for good.

| option | result |
|---|---|
| etcd's `--client-crl-file` and `--peer-crl-file` | Already set. Only its listeners read them, and only at a handshake |
| The supervisor's relay closes connections | It sees only those that come in at the peers' port, and does not open their TLS |
| A proxy for etcd's own calls, through `HTTPS_PROXY` | Not built. etcd honours that variable, but the proxy would not see the certificate either |
| **etcd restarts, with the other members' certificates in place of their authority** | Kept. Go accepts a certificate that is itself among the trusted ones, in both directions |

Each supervisor decides alone, from its own list and the certificates that it has been shown. To Raft and to recovery the revoked member is one that is cut off, which both already handle.
The list names those who may stay, so a member gains nothing by hiding its certificate. Members' certificates are pinned only while one is shut out. Otherwise each rotation would need a restart.

**The cost**, before [a later change](store-trust.md) did away with the restarts for a superseded certificate.

- The honest members restart together, about 2 s after they get the list, and the store stops for an election. Of three, both are then needed.
- Revoking a control host's superseded certificate restarts each member in turn, 4 s apart. So does letting a member in again. A leader first hands its lead on.
- Revoking the old certificate of a member that is off shuts it out, since nobody has seen its new one. That stopped the store for 6 s.
- A member whose disk is full does not start again until it has room.
- Each supervisor makes a handshake with each other every 10 s.

**What it does not cover.** A site's own etcd [has no supervisor](bugs/revoked-control-host-keeps-its-connection-to-your-etcd.md). A stolen certificate that no member has ever used is refused only at its next connection. Nor is a learner shut out that `store.members` lacks and that has never shown a certificate. What a hostile member wrote before it was revoked stays written.
