# The lowest cap

**The problem.** A control host that [catches up](bugs/store-catches-up-past-the-cap.md) or [restarts](bugs/restart-reads-the-store-past-the-cap.md) passed its rack's lowest cap, and pacing etcd starved it.
And at a full rack's lowest cap, [pages got a sixth](bugs/drain-at-the-lowest-cap-crawls.md). A cap may be refused, so both are answered by refusing more.

**The first guess was wrong.** It was to reserve twice the database's size in each second. These are the fullest seconds into one control host of three, on links of 1 Gbps, at `872b4a4a`.
Each is one run, on a busy machine. That host was cut off during the workload, and then came back, had its daemons restarted, and lost power, in that order.

| what it missed | database, MB | back from the partition | restarted | after the loss of power | the room now kept, before rounding |
|---|---|---|---|---|---|
| 400 moves | 1.54 | **7.94** | 1.00 | 7.75 | 9.2 |
| 900 moves: 19,654 entries | 3.40 | 12.18 | 2.10 | 12.40 | 20.4 |
| 1,200 moves: 20,489 entries | 4.50 | 8.60 | 2.76 | 7.37 | 25.8 |
| 1,600 moves | 6.05 | 11.49 | 1.90 | 9.79 | 28.9 |
| 15,000 writes like a heartbeat | 1.34 | 5.65 | 0.11 | 5.58 | 8.0 |
| 26,000 of those | 2.31 | 3.47 | 0.08 | 2.48 | 13.9 |
| 1,000 values of 6 kB, like definitions | 6.25 | 6.33 | 0.07 | 6.46 | 29.3 |

So it took up to 5.2 times the database. Until its first snapshot, at 20,000 entries, etcd sends its log, which also has each transaction's conditions. Afterwards it sends the database, and the factor is under 2.
The log has at most 25,000 entries, and one took about 620 bytes. Hence twice the database, and four times more up to 16 MiB. A plain factor of 6 would cost a fleet with 128 MiB 6.4 Gbps in place of 2.3.
Five control hosts, the sending side and a large database were not measured.

**The cost.** That room is never granted. For such a fleet it is 9% of a cap of 25 Gbps, in the racks with a control host, where 5% was kept before.
A small cluster whose control hosts stand in its racks needs a cap of about 270 Mbps, where 9 did.

**Half for pages.** The lowest cap is twice the reserve: 7 Mbps for 32 hosts, where it was 4.

**A store that outgrows a cap in force.** The reserve could stop at half of the cap, and keep the drain's speed. It grows instead, since the promise comes first. It stops where the drain would never end, and the drain is then [paused](bugs/drain-goes-on-under-an-outgrown-cap.md).

**Not tried.** A lower `--snapshot-count` would shorten the log, and so the 16 MiB. A daemon that is far behind could load the records, and not replay their changes.

## Enforcing the room

**The room was only measured, and the measure was wrong.** After 400 moves a member took 10.5 MB in a second, against a reserve of 10. No formula can hold: a transaction that fails is in the log, and
not in the database. Twelve of 500 kB made a member take 48 Mbit in a second, where its rack kept 4.5.

| option | why not |
|---|---|
| always keep 16 MiB | It raises a new cluster's lowest cap to 280 Mbps, and is no bound either |
| pace etcd's sockets from outside | [It failed before](bugs/paced-member-never-catches-up.md). And a socket that etcd dials, as for a snapshot, has no limit until the next look |
| a relay with an even pace | Until a follower has answered an append of 1 MiB, etcd sends it again at each heartbeat. The waste grows with the square of that append's time: by arithmetic 270 s at 280 kB/s |
| a relay that always has its limit | A busy store would use up a second's bytes, and its heartbeats would then wait |
| **a relay that counts each second's bytes while a member is behind** | Chosen. Bytes pass at full speed up to the limit, which holds at least one whole append |

The supervisor listens at the address for peers, and etcd on loopback. A third of the room goes to each of the two relays between two members, and a sixth to each control daemon that loads or replays the ledger from another host.

**Measured,** on a busy machine: all three cases of `test_cap.py` stay within the reserve. A member that had missed 4 MB voted again after 0.3 s (a partition) and 2.6 s (a reboot), as before.

**The cost.** The least room is 3.75 MiB, so a new cluster's lowest cap rose from 40 to 78 Mbps, in a rack with a control host. From a database of 640 KiB on it is unchanged.
Each transaction passes two relays. A member counts as behind only after 1.5 s, so what it misses in a shorter absence comes at once.

That [passed the cap](bugs/short-absence-of-a-member-passes-the-cap.md), so the relay now always has its limit, and keeps a part of it for heartbeats.
