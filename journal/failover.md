# What a failure at peak load costs a drain

`tests/libvirt/failover` strikes each role during a drain of 24 domains that fills a cap of 200 Mbps for 44 s. A stall is the longest time without traffic or an arrival.

**The roofline.** A silent host is known after `failure_timeout`: 2 to 2.25 s. A new leader must outwait its predecessor's confirmation: 1.35 s. Those two can overlap. All else was waste:

| waste | remedy |
|---|---|
| The takeover notice came after 1 to 1.25 s of silence | It comes after the first unanswered ping: 0.25 s sooner |
| Each host dialled its silent leader once more: 0.5 s | Not if that has ignored the notice too |
| Another rack's leader dialled it for 1 s | It looks at the ledger meanwhile |
| A new leader granted half the cap for 5 s: 2.5 s lost | Seven eighths: 0.6 s lost. See below |
| A coordinator was replaced after 1.5 s, or 3 s if etcd's leader had died with it | After two missed heartbeats, if it fails a handshake too: 0.5 s after a kill, and otherwise 1.25 s |

## How much a new leader must leave

It leaves room for [bytes that may wait in a socket](grant-leases.md), which can be half of a second's. Mostly they are a few milliseconds' worth.

| option | why not |
|---|---|
| never let senders hold more than an eighth | A frozen destination's moves would hold all of that, and stop the others |
| take room back as each host reports | The lost leader never does, and may hold a fifth by itself. Other racks' senders would have to report too |
| **a promise in the ledger** | Chosen. A leader promises to keep to an eighth. At a sixteenth it withdraws that, and passes the eighth only once the ledger has the withdrawal |

The promise goes with a confirmation, and is written only when it changes. Without one, as under a thin cap or from an older release, the successor leaves half.

## Measured

On a busy machine, with one run for each figure. Each fault lasted 10 s.

| | stall before, s | drain longer by | stall now, s |
|---|---|---|---|
| the source rack's leader is killed | 1.50 | 12% | 1.55 |
| it is frozen | 2.60 | 13% | 2.20 |
| it is cut off | | | 2.15 |
| the destination rack's leader is killed | 1.45 | 9% | |
| it is frozen | 3.35 | 16% | 2.20, 2.05, 2.20 |
| it is cut off | | | 2.15 |
| a destination is frozen; cut off | 1.35; 1.65 | 7%; 4% | |
| a dedup server, which is a destination too, is killed | | | 0.05 |
| the coordinator is killed | 0.05 | 1% | |
| it is cut off | | | 0.05 |

**The aim of under 10% is not shown.** By arithmetic a frozen leader now costs 2.9 s, or 7%. The later runs had the machine at loads of 60 to 200, and took 11 to 147% longer; at such a load a run without a fault took 108 s.
In the calmest, the frozen leader cost 16%. The killed destination cost 11%: it took 31,887 pages of four open moves with it, and those crossed again.
The whole campaign has not been run, nor any case with a holder as its target, or with tiny domains. The coordinator matters little here, since leaders have orders for several seconds.

## By the uplink's own account

A busy machine hides a change of 10%: the run without a fault took 52.7 s there, and 39.6 s on an idle one. So these runs are also judged by the uplink's counters. One run each at loads of 50 to 130, with a pause limit of 5 s. Every audit passed.

| | stall, s | drain, s | what the fault cost the uplink | as a share of 39.6 s |
|---|---|---|---|---|
| a destination is killed | 0.10 | 54.5 | 20,162 pages crossed again: 3.1 s | 8% |
| it is frozen | 0.10 | 46.7 | 1,119 pages: 0.2 s | 1% |
| its QEMU hangs | 0.05 | 43.4 | nothing | 0% |
| the source rack's leader is frozen | 2.15 | 47.2 | 2.9 s | 7% |
| the destination rack's leader is cut off | 2.05 | 45.7 | 2.8 s | 7% |

The stalls meet their aims. **The drain's length is still not shown by the clock**, and 15 of the 20 cases were not run. A destination that is also the leader pays both costs.
