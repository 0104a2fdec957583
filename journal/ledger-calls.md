# A commit in one round trip, whatever arrives late

**The problem.** `CommitMove` is inside every guest's pause. Reading the record, deciding and then
swapping is two trips to etcd, and etcd 3.4's reads can be stale.

**The design.** Every control host keeps the whole ledger in memory, by a watch. It decides from that
copy and sends one transaction, which compares the revision of each record that it read. If the copy
was behind, the failure branch returns the records and it decides again. A change that has no effect
goes the same way, so every answer comes from a transaction in etcd's log. Removing a key that never
exists puts an empty transaction in the log without making a revision or waking a watch; callers that
need only freshness (a lead's confirmation, a list of duties) share one such transaction.

Measured from a host's client through a control host and three members, on loopback, 500 commits, two
runs on a shared machine: median 2.4 ms, p99 4.0 and 6.9 ms. Loading 256,000 guests into a new copy
took 6.7 s, during which commits work, at two trips each.

**Racing instead of waiting.** A transaction that was forwarded to a dead leader is never answered.
Every transaction is a compare-and-swap, so it is safe to send it to the next member after 250 ms. Our
first version scaled that delay with the caller's timeout, and a write after the leader's death took
5.0 s. With a fixed delay that doubled after one round it took 1.1 s in four runs of five, so it now
doubles only after two (0.61 to 0.86 s).

**Late messages.** Racing makes late copies ordinary: a stopped control host delivers its calls when it
wakes. Going through each call with that in mind changed four things.

| late message | what it could do | now |
|---|---|---|
| `OpenMove`, after its source gave up | open a move that the source thinks is dead | the abort leaves a tombstone |
| `CommitMove`, from before a reboot | hand the guest to a dead copy, so that it is restored though its source is intact | aborts the move |
| `Copy`, from before a wipe | count a copy that is gone | must carry the registered boot id |
| `STARTED`, after the process died | leave a dead guest `RUNNING` | `DIED` is accepted while starting |

**The coordinator's election** uses no lease, since this etcd can renew or revoke one wrongly. The
coordinator rewrites a key every 250 ms, and another swaps itself in when that has stood still for
1.5 s. Its every write compares its term. The same pulse tells each watch that its member is alive.

## A flood of calls

On 195 separate machines, creating 1,536 guests at once stopped the store for 80 s, and the command gave up.
Hosts race a slow call against the next control host after 100 ms, and each of those races its own against the next
member after 250 ms. Once the store is behind, each call so becomes dozens. They waited for a connection in order of
arrival, got one with no time left, and closed it as they failed, so the next had to shake hands again.

Restarting every daemon at once did not show it, since a host goes through its guests one at a time. Creating 1,536
guests of 1 MiB on 128 hosts did, on one machine, with all of etcd held to one core. One run each:

| | all guests running | calls repeated after failing | elections disturbed |
|---|---|---|---|
| before | not within the command's 60 s | 2,213 | 37 |
| 32 changes at a time, the newest first, none after 500 ms | 8.3 s | 0 | 0 |

Refusing at once was not built: every refusal brings the next copy sooner. An independent review saw that a paused
guest's commit could be buried under the rest, so commits and aborts now have 32 places of their own.
