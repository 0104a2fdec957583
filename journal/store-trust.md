# Making etcd follow the TLS files

**The problem.** etcd checks a certificate only at the handshake, reads its authority only as it starts, and does not say whose connections it has.
So [a revoked certificate went on writing](bugs/revoked-certificate-keeps-its-connection-to-etcd.md), and [a renewed intermediate stopped the store](bugs/renewed-intermediate-stops-the-store.md).
A revocation list has only serial numbers. A supervisor cannot tell a viewer's from that of a control certificate which it has never seen, so it must act on each.

## Ending connections

Only the last option was built, so the others have no numbers.

| option | result |
|---|---|
| Restart the members in turn whenever the list grows | With one member down, or only one, each revocation either stops the store or has to wait. A member with a full disk does not come back |
| Relay the clients' port, as the peers' is | Every transaction, and so every pause, gets one more hop through the supervisor |
| The same, and open the TLS there | It alone knows each certificate's date. It has that hop, doubles the handshakes, and does not cover the peers' port |
| Destroy the sockets through netlink, as `ss --kill` does | It needs `CAP_NET_ADMIN`, and the supervisor is unprivileged |
| **Take etcd's sockets with `pidfd_getfd`, and shut them down** | Kept. A parent may do that from Linux 5.6 on. It costs nothing between revocations, and no vote |

Connections end 2 to 3 s after the list has changed, so that certificates which came with it are loaded first. etcd's connection to itself, for its JSON gateway, stays: gRPC would retry it with a back-off of up to two minutes.
Where the kernel refuses the call, as under Yama's `ptrace_scope` 2, the members restart in turn. That was tried once, with the call made to fail; no test runs it.

For expiry, a supervisor knows the dates of the certificates that members have shown. For all others, it ends each connection after 30 to 60 minutes. [That gap is open](bugs/unknown-expired-certificate-keeps-its-connection-to-etcd.md).

## Restarting in turn

Turns used to go by the clock, 4 s apart in the order of the names. That fails if the files arrive at different times, or if a member takes longer to start.
Now a supervisor writes its name and state to one record, by compare-and-swap. The next may go once that member serves in a new state, or after 20 s. Three members of an empty store took 2.2 s.

| the change | a member restarts | because |
|---|---|---|
| The issuer is renewed with its key | in turn, and only if the others that serve are a majority | Nothing is urgent before the old date. After it, the member restarts at once |
| The issuer has a new key | once a majority shows certificates from it | Members with different issuers refuse each other, so the first to go would be out until the second has gone |
| A member is let in again | in turn, without a spare vote | That member is the spare vote |
| A member is shut out | at once | [As before](store-revocation.md) |

The last three can stop a store of three for an election. To trust the old and the new issuer together would not avoid that, unless etcd also kept its old certificate until all had restarted.
