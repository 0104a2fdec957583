# Large runs with emulated guests

These were the figures of `docs/scaling.md` until it was rewritten for domains. They are older than the short pause and the present data path.

## The whole cluster on one machine

    make build
    bench/wide.py scenarios/wide.toml
    bench/wide.py scenarios/wide-holder.toml

1,280 real daemons in 40 racks, and 1,280 guests of 16 MiB that leave two of them. One run each at `85468cd`,
on an idle machine with 32 AMD EPYC cores, 125 GiB and one disk. Both audits passed, and no page was resent.

| `wide` | measured | aim |
|---|---|---|
| drain; the floor is 46.6 s | 50.4 s: **1.08** times the floor | 1.25 |
| core bytes over the floor's; fullest second over the cap | 1.05; 0.995 | |
| pause: median, p99 | 20, 41 ms | |
| CPU of all daemons, from their start | 735 s | |
| an idle daemon's own memory | 1.8 MiB; at most 2.9 | |
| the same with the code that all daemons share (`VmRSS`) | 13.9 MiB; at most 15.3 | 16 MiB |
| an idle daemon's CPU | 0.08% of a core; at most 1.1% | next to none |

On an Intel machine the p99 pause was 147 ms at `197f956`, and 201 at `6a72d56` beside a few compilers.
`wide` keeps up to 20 cores busy. At a
load average of 100 to 150 it took 1.57 times the floor, and 12 attempts were aborted to keep their pauses short.

**Destroying the holder.** In `wide-holder` one early guest brings 2,048 pages that 320 later guests,
all bound for the same rack, also contain. Its host and that host's disk are destroyed before any of the 320 has begun.
Their rack's daemons are stopped until then, so the drain's time says nothing. At `c09f1d2` the order of moves did that.

| | `c09f1d2`, three runs | `85468cd` |
|---|---|---|
| pages of that host that crossed again | 0, 0, 0 | 0 of 43,194 |
| longest time in a move with no page reaching its host; the aim is 3 s | 2.0, 1.6, 2.2 s | 1.9 s |
| longest whole move after the loss; the usual is 0.2 s | 4.3, 1.9, 3.4 s | 2.0 s |

The stall is `failure_timeout`: the host also served a shard of the index, so every move into its rack
waits until the leader gives it up. Another move to the same host can hide part of a stall from the second
row, so only the third is a bound, and **that was over 3 s in two runs**. In one that was looked at, a move went to
the host whose mirror had been destroyed, and waited 1.8 s for the index and then 1.1 s while its log was mirrored again.

A frozen *leader* stalls all of its rack's moves: for 2.6 to 2.9 s if the rack is a source, and for **up to 3.3 s**
if it is a destination, which is over the aim. [The journal](budget.md#a-frozen-lead) has the runs.

## The whole index

    cmake --build build --target bench-index
    build/bin/bench-index                     # 95 s and up to 20 GiB; or, say, --size 256GiB

32 processes, each with the real client and the real server, talk over TLS on loopback. They take the
pages of 1,280 guests of 8 GiB with the mix of `standard`, one of four destination racks at a time. As a
real host does, each skips zero pages and those that it already has, and claims 256 pages at
a time, with 32 offers open. All guests walk the shared pages in one order, so that hosts race for them.
A referee in shared memory hears every answer. One run at `0c147fa`, on the same machine:

| | measured | aim |
|---|---|---|
| pages | 2,684 million: 521 zero, 617 on the host already, 1,546 claimed | |
| distinct, rack by rack | 1,168 million, **each granted exactly once**; no answer named another holder | |
| claims a second | **16.1 million**, for 96 s | 10 million |
| memory for each entry, allocator and connections included | 31.8 bytes | 48 |
| busiest server over the mean | 1.16 | 1.2 |
| an offer's claim, with every core saturated: median, p99 | 10, 42 ms | |
| refilling a lost server's shards (9 million entries) | 0.41 s, once the loss is known | |

An entry takes 19 to 39 bytes, by how lately its table doubled. The benchmark leaves out guests that
already run in the rack, pages offered again, and colliding fingerprints; lists of fingerprints stand in for vaults.

At `89bb60a`, on an idle EPYC machine that did 19.5 million, with `--size 128GiB --guests 320 --racks 1 --servers N`, and always 32 claimants:

| servers | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| million claims a second | 4.9 | 9.5 | 13.1 | 17.0 | 20.0 | 18.6 |
| fingerprints in a message | 2,017 | 1,009 | 505 | 252 | 126 | 63 |

The rate grows until servers and claimants together fill the 32 cores, and then falls a little as messages
shrink. With few offers open there is little to [send together](scale.md): `--open 3` gives
4.8 million a second with a p99 of 7.5 ms, and `--open 1` 2.6 million with 3.8 ms. A drain of 10 TiB in
seven minutes needs 0.9 million in each of four racks.

## On separate machines

`scenarios/machines-195.toml`, run as [the lab's guide](../lab/README.md#on-separate-machines) says: 1,280 guests of
256 MiB with the mix of `standard` leave 64 machines in two racks for 128 in four, at a cap of 2 Gbps. The machines
were virtual, of unequal speed, and joined by tunnels that use their cores. Each source rack had 4 Gbps to each
destination rack, and a round trip of 3 ms. One run each; duplicates were counted among one page in 16.

| | 27 machines | 99 machines | **195 machines** | **195, with faults** |
|---|---|---|---|---|
| commit | `68f7f6b` | `7f45a02` | `6a72d56` | `6a72d56` |
| guests; cores of a source, of a destination | 160; 4, 3 | 1,280; 4, 3 | 1,280; 3, 2 | 1,280; 3, 2 |
| round trip between racks | 2 ms, unlimited rate | 1.5 ms | 3 ms | 3 ms |
| drain | 24.9 s | 156.2 s | 159.2 s | 162.9 s |
| over the floor; the aim is 1.2 | 1.34 | 1.07 | **1.06** | **1.09** |
| core bytes over the floor's | 1.017 | 1.032 | 1.021 | 1.017 |
| fullest second over the cap | 0.989 | 0.995 | 0.990 | 0.993 |
| pause: median, p99, worst | 79, 202, 214 ms | 33, 96 ms | 66, 170, 308 ms | 69, 203 ms; see below |
| aborts, resends | 0, 0 | 0, 0 | 0, 0 | 18, 0 |
| audit; the independent checker | passed; not run | passed; no violation | passed; no violation | passed; no violation |
| a source's daemon, median and most: CPU s; MiB | about 19; 90 | 23, 39; 149, 154 | 21, 54; 81, 86 | 20, 50; 82, 87 |
| a destination's daemon, likewise | about 17; 130 | 29, 48; 226, 331 | 30, 43; 122, 160 | 34, 47; 126, 165 |
| a control host's daemon, likewise | 1; 5 to 9 | 3, 6; 13, 29 | 56, 62; 125, 131 | 12, 20; 73, 79 |
| a whole source machine, guests too, median: CPU s; GiB | about 45; 5.5 | 77; 10.6 | 104; 5.5 | 111; 5.5 |
| a whole destination machine, likewise | about 35; 3.0 | 72; 7.3 | 100; 3.6 | 119; 3.8 |
| CPU of all daemons for each GB | 9.7 s | 7.8 s | **15.6 s** | 16.8 s |

The small cluster is limited by its processors, and by the moves that are left when the uplink has no more to
carry. From 27 machines to 195 a daemon's memory stays about the same, as its guests do. **CPU for each GB does not**: in a rack
of 32, each offer is claimed at 32 servers and fetched from as many neighbours, in small messages. That is the likely
cause; it was not profiled, and the runs were on different machines. The median pause is about twenty round trips, and misses
the 50 ms that `standard` aims for.

Before the first of these drains, creating all 1,536 guests at once swamped the store on its machines of 2 cores for
80 s, which is in the control hosts' figures. That has been [repaired since](ledger-calls.md#a-flood-of-calls).

**The faults.** A destination lost power for 6 s, a destination rack was cut off for 10 s, a destination
was destroyed with its disk and confirmed off 10 s later, and a source lost power for 6 s. Six guests
were restored from their images, and nine that had none were rebooted. Four pauses appear to last up to
74 s: those are the guests that had moved to the destroyed machine, which took with it the logs of their resuming there.

## Ten times the cluster: the coordinator and the store

    cmake --build build --target all bench-simulated-racks
    bench/control_plane/run.py --cap 25Gbps

Three real control hosts and a real etcd of three members serve 400 simulated racks: 12,800 hosts and
256,000 guests of 8 GiB. Each rack answers as its leader would, over TLS, and its hosts make the ledger's
calls for every move. No page moves: a move takes as long as its sampled content needs at the caps. So
these times show what the control plane adds, and say nothing of the engine. One run each, on a 32-core
machine that was busy with other work: at `33e9365` for 25 Gbps, and before `d6208a0` for 200.

| | at 25 Gbps | at 200 Gbps: moves come 8 times as fast |
|---|---|---|
| plan 2 racks (1,280 guests), survey included | 2.4 s | 0.38 s |
| plan 8 racks (5,120 guests); the aim is 5 s | 2.8 s | 1.21 s |
| drain 2 racks | 324.0 s | 40.7 s |
| drain 8 racks; the aim is at most 10% longer | 330.6 s, 2.0% longer | 43.5 s, 7.0% longer |
| from killing the coordinator until the next knows every host | 2.3 s | 3.0 s |
| drain 8 racks with that failover | 343.5 s | 46.1 s |

| load, as a share of one core | coordinator | other control hosts | busiest etcd member |
|---|---|---|---|
| idle | 10% | 2% | 17% |
| draining 2 racks | 9% | 2% | 27% |
| draining 8 racks | 17% | 4% | 45% |
| draining 8 racks at 200 Gbps | 47% | 12% | 92% |
| most memory, MiB | 221 | 182 | 273 |

**How it grows.** Every control host holds all records in memory, about 0.6 kB for each guest. Idle work
is one message a second to each rack's leader. A step of the coordinator's loop costs as much as there are
changes, racks, and guests still to be moved; only a new coordinator's start, `vm list` and `image prune` read every
guest. A plan asks at most 64 racks what they hold, and takes about 0.15 ms for each leaving guest.

**What breaks first.** The store: at 120 moves a second its busiest member uses most of a core. That is
eight times the rate of eight racks at 25 Gbps. Next is the first plan, which the drain waits for: 1 to
3 s for 8 racks.

## Many racks into few, and overlapping drains

Real daemons in the lab; single runs on a machine that was busy with other work, so the times are upper
bounds ([later ones](first-figures.md#the-other-runs) are from an idle machine). Every audit passed, and no uplink passed its cap.

| scenario | what it tests | drain | over its floor | aborts |
|---|---|---|---|---|
| `funnel` | five uneven racks into two | 29.1 s | 1.16 | 0 |
| `tight` | seven sizes of guest that fill the other racks to 99.6% | 46.5 s | 1.14 | 0 |
| `clones` | 300 clones on 40 Mbps | 30.4 s | 1.37 | 0 |

In `funnel` the five sources finished within 0.4 s of each other ([how](orders.md)). `tight`
must use all three racks, and so sends the shared pages three times. In `clones` the pages' fingerprints are
9% of all bytes, and traffic outside the moves' own connections 8%. That was measured before offers had proofs, which add 4 bytes for each page.

A rack's cap is the least of its own and those of the drains that use it. Drains share an uplink through
its leader's grants, and each plan allows for the others. Four separate drains, started together on
`funnel`'s cluster with three racks left to go to, sent 38, 36, 31 and 38 MB/s on caps of 50. The last
ended after 19.2 s, where the three inbound caps would have allowed 16.0 s. The limit on moves that
`funnel` relies on applies within one drain, so name all racks in one command where you can; that also
sends shared pages once and not once for each drain.
