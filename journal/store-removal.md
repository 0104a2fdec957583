# Removing a control host

**The problem.** A revoked control host [went on reading and writing the store](bugs/revoked-control-host-stays-in-the-store.md).

| option | result |
|---|---|
| Supervisors remove a member whose certificate is revoked | It took 3 s. But recovery still counted that member, and could wait for it for good |
| Supervisors give it an address that leads nowhere | It cut the member off in two runs of four, and could stop the store for good too |
| A relay before every etcd | Not built: each member would depend on its supervisor for every message |
| Supervisors remove whatever `store.members` lacks | Not built: a slip in a file would cost a vote, with nobody watching |
| **The administrator changes `store.members`, and a command makes etcd follow** | Kept |

The command is part of `gangwayd`, and talks to the supervisors. A call of the API would need a coordinator, and that may be the revoked host.

**The order matters twice.** The supervisors get the shorter list before etcd does. So recovery never waits for a member that has gone, and meanwhile every write is still on one of the two that it compares.
And each etcd restarts before the removal, while three vote. If the command fails half way, the member is still there, `status` still fails, and the command can be repeated.

**An even number of voters needed two changes to recovery.**

- `--abandon` wanted a majority of the supervisors, which of two is both. But half of an even number has a part in every majority, so its best log has every decision. That member now starts alone.
- Of four, with one rejoining, three vote. Recovery started two that lag, which could have elected one of themselves. It now starts one. This was found by reading.

A removed host that was not revoked would have added itself again as a learner. It now waits until the others list it.

**A hostile member** needs no new code: the store is restored from one survivor's database, under a new authority. The test first has that member add a seat, after which the honest two are no majority.
A new authority alone would cut it off too, but would keep such seats.
