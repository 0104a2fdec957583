# Racks of 32 hosts: the count, the loops and the grants

**The problem.** The full-size drain at `b2a3326a` named four costs that grow with a rack: closing, a destination's loop, a leader's loop, and a leader's death.
The figures of "the run" below are from the next one, at `02add74b`, which took 127 s for a floor of 72. **No change here has run at full size.** All other figures are from four cores of a busy virtual machine.

| in the run | what it was | what became of it |
|---|---|---|
| closing: 7.8 s | the count of resends: 3.5 s on all hosts, and 3.4 more on one that had lost 3.6 of its 5 cores | a fifth of the work, and none for a slow host |
| uplinks 93% full: 5 s | the time from a grant to its delivery | stands; paused guests no longer wait for it |
| a destination's loop | 0.28 cores at the full rate. Most hosts' busiest second was the count | a small call costs half, which no whole drain has shown |
| a source leader's loop | 0.47 cores | a fifth less |
| a leader's death | not in that run | was [cured already](change-of-leader.md) |

## The count of resends

Each host scanned its own record and its mirror's on its loop, once for each neighbour, with a division for each fingerprint. Both copies were sent, and the receiver sorted them all.

Now the leader's host lists the frames and chooses one host for each. The scans run in the pool, and only fingerprints that share a bit of a filter are sorted.
A host that is marked slow counts no part, and sends only what no other host has. Sixteen sources are asked at once, in place of four.

`bench-resend-count 32 1750000` has the run's size. CPU seconds, three counts each:

| | a host | its loop | the leader's loop |
|---|---|---|---|
| before | 1.13 to 1.14 | 0.84 to 0.86 | 0.96 to 1.01 |
| now | 0.23 to 0.27 | 0.06 to 0.07 | 0.19 to 0.22 |

Those changes were not timed apart. The benchmark has no slow host and asks no source. A third of what is left is the scans, which still grow with pages times hosts.

| option | why not |
|---|---|
| No count after aborts for late pauses | The replies that would tell of a resend may be lost with the move. And a drain with faults would gain nothing |
| Compare only the frames that followed a failure | The count would rest on the reasoning that it is meant to check |
| Count all through the drain | It takes memory and messages at the peak, also in drains that need no count |
| Divide each record once, and keep the parts | It doubles the record's memory to save 0.08 s in the pool |

## Where 6% of the cap goes

The leaders granted 94% with 37 senders waiting. Their use had a dip once in about 1.06 s: its autocorrelation was 0.59 at five ticks of 0.2 s, and 0.56 at eleven.
That is the [budget's window](budget.md). A byte counts from its grant until a second after its delivery, so that time, about 60 ms, is lost in each second, as one gap.

**A wrong guess: that grants lay unused in the senders' stocks.** In `bench-grants 25 50 20`, where bytes take 20 ms, 2.3% is lost. Without batches the gain was 0 to 0.4%, in three shapes of traffic.
So the rest is probably the machines' own delay: tunnels, stolen cores, and the stops of their links. It was not measured there. Only a shorter time to the acknowledgement would win it back.

A paused guest could meet that gap too. The last thousandth of each second is now kept for paused guests, under caps over 260 Mbps. That costs 0.1% of the cap. A unit test shows that they pass; no drain was timed.

Expired grants no longer count as used: they are refunded.

## A leader's loop

Each ask was passed on to the other rack's leader, although that uplink was half idle. While it has a fifth to spare, a leader now asks ahead (`rack/inbound_grants.h`).
`bench-grants GBPS HOSTS 20`, in cores, alternately:

| | source's leader: before | now | the other: before | now |
|---|---|---|---|---|
| 25 Gbps, 100 moves | 0.75, 0.79, 0.81 | 0.61, 0.62, 0.68 | 0.37, 0.30, 0.33 | 0.03, 0.04, 0.05 |
| 50 Gbps, 200 moves; one run | 0.93 | 0.79 | 0.36 | 0.04 |

Both carried 97.3 to 97.5% of the cap. So the loop is not full at 50 Gbps, as was extrapolated: the busier it is, the more messages it takes at each waking.
A stall of the destination's leader of under 40 ms no longer delays a grant. **One of the source's leader still stops its whole rack.**

## A destination's loop

Its profile is flat: the kernel has 28%, and nothing else over 12%. The cost is in waking. In `bench-calls` a small call takes about 110 µs alone, both ends together, and 12 µs among sixteen.

A socket that had once carried 64 KiB stayed with its worker, so each later claim woke two threads at each end. It now returns to the loop after 10 ms without a large message.

| alternately | before | now |
|---|---|---|
| `bench-calls`: a small call after large ones, µs | 248, 228, 232 | 111, 104, 95 |
| `bench/wide_rack.py`: the destinations' daemons, s for each GB | 39.0, 41.8, 39.1 | 38.9, 39.6, 42.1 |

**The whole drain shows no gain.** Its cores are never idle, which may make waking cheap, but that was not checked. The change stays, since the run's destinations were 45% idle.

Each offer still makes 32 claims. These were weighed, and not built:

| option | why not |
|---|---|
| Larger offers, or fewer servers | [As before](transfer.md) |
| One round of claims in 64 ms | By estimate it halves the claims. But a move with two offers would then idle between rounds, which hurts the slow sources that end last |
| Relays that merge several hosts' claims | By estimate a fifth of the messages, for one more hop and one more role that can fail |
| Tickets that need not carry the whole offer | About 5% of the loop, by estimate |

A lab of 32 domains in such a rack was tried first. On four cores it took 236 s, with 16 aborts, so `scenarios/wide-rack.toml` has emulated guests.

## Probes

The run had 1,186 probes of links, and 37 verdicts. Of the pauses with no probe in their rack 1% were cancelled, and of those beside four or more 10%.
**A wrong guess: that probes make pauses late.** A slow host repeats its probe by the clock, whatever else happens. Beside those, 3.4% were cancelled, against 1.8 to 3.5% a second or two away. So trouble causes both, and the probes were left alone.

## A change of leader

`gangway-sim --case NewLeaderOfAFullRack`: 32 hosts fill 1 Gbps into four racks of 32, on long paths. One more source is cut off at the same moment, and never declares. One seed each, watched for 72 s:

| seconds of the cap that were lost | killed | cut off |
|---|---|---|
| the source's leader | 2.3 | 4.1 |
| a destination's leader | 0.9 | 0.8 |

At `b2a3326a` the first had cost 28 s on real machines. Each silent host costs about 1% of the cap for 65 s. At 5 Gbps the first seconds were the same; 25 Gbps does not fit the simulator's heap.
