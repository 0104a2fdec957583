# Deposing a rack's leader

**The problem.** Any host could make itself its rack's leader, and [stall its neighbours' drains](bugs/host-stalls-its-own-racks-drain.md) until it was revoked.

| option | result |
|---|---|
| The ledger rations elections | Not built: it slows honest failovers, and does not bind a leader that was elected once |
| Neighbours judge their leader | Not built: they cannot tell it from one whose uplink is full |
| The coordinator deposes every leader of a stalled drain | Not built: most stalls have other causes, such as a host that is down |
| **It deposes one against which there is a sign** | Kept |

The signs are over three elections in 12 s, a host that the leader omits but that answers the coordinator, and orders that have stalled for 45 s.
The coordinator writes a bar, and the ledger refuses that host's next election. It then tells each neighbour directly, since a hostile leader keeps their connections open.

A rack has one bar at a time, so a wrong guess is corrected by the next. The bar is lifted when no drain, staging or repair needs it, or when the next leader hangs up or leaves a takeover notice unanswered for 1 s. So it cannot leave a rack without one.
At first it was lifted only once the rack was given up on. A tester then measured a failover of 5.2 s, against 0.26 s without a bar.

**The cost.** A drain whose ordered moves stall for another cause costs each of its racks up to two elections before it gives up. A partition between two racks deposed both their honest leaders. There is one new record, `bars/RACK`, and one new call.
