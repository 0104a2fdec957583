# The figures of release 0.1.0

Most of these runs had emulated guests. Each had TLS, and encrypted vaults on two hosts. Every audit passed.
[docs/benchmarks.md](../docs/benchmarks.md) has the present figures.

## Guests of the real size, on separate machines

All guests have 8 GiB, and some write 500 MB/s. Each host is a virtual machine of 8 cores. The machines are of unequal speed,
and are joined by tunnels that use their cores. [The lab's guide](../lab/README.md#on-separate-machines) says how to repeat these runs. They are of
`0977bea`, except seed 14. That is of `3245516`, which mends rare faults and adds tickets to fetches.

| scenario | seed | drain, s | over the floor | pause p50, p99, worst, ms | worst slowdown | CPU s for each GB | forecast: plan, half way, s |
|---|---|---|---|---|---|---|---|
| `true-size`: 24 guests, 25 machines, 6.25 Gbps | 11 | 74.5 | **1.10** | 31, 122, 122 | 0 | 10.4 | 73.5, 76.0 |
| | 12 | 75.3 | **1.11** | 34, 82, 82 | 11% | 10.7 | 73.3, 76.6 |
| | 13 | 74.3 | **1.10** | 25, 109, 109 | 0 | 10.2 | 74.0, 76.2 |
| | 14 | 81.8 | **1.21** | 39, 108, 108 | 10% | 11.4 | 74.0, 82.0 |
| `terabyte`: 128 guests, 110 machines, 25 Gbps | 1 | 97.6 | **1.25** | 39, 128, 140 | 0 | 11.4 | 81.9, 86.7 |
| the aim | | | 1.2 | 60, 150 | 5%; 20% at 500 MB/s | | within 20%, 10% |

No run had an abort or a resend. The largest daemon used 660 MiB. At `f0f4536`, `true-size` had moved 15 of its 24 guests after 480 s.
Seeds 11 to 13 ran side by side on three sets of machines whose memory had been used before. **Seed 14 ran on new machines, and just misses the aim.**
An earlier run on new machines took 1.19 times the floor. Their first touch of memory is slow, which may be the difference; tickets were not timed alone.

**`terabyte` misses its aim**, and its forecast half way was 11% low. The uplink was 97% full until 84 s, and 124 guests had moved by 89 s. The last
guests went to four neighbouring hosts, and we have not found what slowed those. At that commit, a host that proved slow kept
the guests that were planned for it.

With no migrator (`gangway-lab probe`), the machines of seeds 11 to 13 carried 2.9 to 3.6 times the cap, and those of `terabyte` 3.2 times.
So the cap was the limit. [The journal](real-size.md) has the earlier runs.

### With unequal and slow hosts

These runs are of `ec9f631`, which sends guests away from a late host. They ran side by side on three sets of 25 machines, one set for each line of a scenario.
The floors, 67.7 s and 69.8 s, were worked out in earlier runs of the same guests.

| scenario | drain, s | over the floor | pause p50, worst, ms | worst slowdown | CPU s for each GB | forecast half way | redirects |
|---|---|---|---|---|---|---|---|
| `true-size`, on new machines | 74.9 | **1.11** | 48, 109 | 4% | 11.1 | +3% | 0 |
| | 73.6 | **1.09** | 39, 142 | 0 | 10.9 | 0 | 0 |
| | 74.6 | **1.10** | 37, 135 | 0 | 11.5 | 0 | 0 |
| `mixed-sizes` | 77.0 | **1.10** | 29, 168 | 0 | 12.1 | -6% | 0 |
| | 77.9 | **1.12** | 37, **262** | 0 | 11.9 | +3% | 0 |
| | 85.2 | **1.22** | 30, 81 | 6% | 12.3 | +1% | 0 |
| the same, with one destination's link at 300 Mbps and another's disk at 30 MiB/s | 83.7 | 1.20 | 34, 149 | 0 | 11.5 | +4% | 4 |
| | 80.2 | 1.15 | 33, 254 | 5% | 11.7 | -4% | 5 |
| | 81.8 | 1.17 | 38, 128 | 9% | 12.0 | -2% | 5 |

Every audit passed, with no resend. The slow hosts changed the drain's time by 1.09, 1.03 and 0.96 times, and the aim is 1.2.
**The second run of `mixed-sizes` misses its aims**: it cancelled one pause, which the lab counts as an abort, and its worst pause was over 200 ms.
Shortly before this commit, on machines that lost much time to their hypervisor, `true-size` took 1.47 times its floor and `mixed-sizes` was stopped after 142 s.
A late host in a full rack can still do that. [The journal](redirects.md) has every run. `terabyte` has not been run again.

**Later sets of machines were worse, and miss the aims.** In each run, the worst host lost 18 to 31% of its time to the hypervisor. These runs are of `adc4bdc` and the commit before it, on two sets.
[The journal](heavy-writers.md#on-25-separate-machines) has each run, and what is known of the causes.

| scenario | drain, s | over the floor | pause p50, ms | worst pause, ms | worst slowdown |
|---|---|---|---|---|---|
| `mixed-sizes` | 86.8, 80.7, 92.0 | 1.24, 1.16, **1.32** | 47, 50, 49 | **279**, 153, 104 | 12%, **32%**, **34%** |
| the same, with the two slow hosts | 80.1, **102.9**, 96.8 | 1.15, 1.47, 1.39 | 74, 71, 66 | 170, 225, 146 | 19%, 20%, **48%** |
| `true-size` | 88.5 | **1.31** | 53 | 94 | **43%** |

Three more runs of `true-size`, at `1469f85` on another such set, took 88.7, 78.3 and 76.8 s: **1.31, 1.16 and 1.13** times the floor. Their worst pauses were 156, 109 and 82 ms, and
no guest was slowed by more than 8%. [The earlier rules](heavy-writers.md#did-these-changes-slow-true-size) did no better there.

## On one machine

    bench/regenerate standard busy-hosts giant deep     # or no names, for every run that it knows

The machine was a virtual one with 32 AMD EPYC cores (AVX2, no AVX-512), 125 GiB, and one disk for all hosts' vaults and etcd. It ran nothing else, but
its physical host had other tenants. *Before* is `f0f4536` and *now* is `0977bea`, timed alternately.

| scenario | | seeds | drain, s | over the floor | pause p50, ms | worst pause, ms | CPU s for each GB |
|---|---|---|---|---|---|---|---|
| `standard` | before | 901 to 903 | 35.85, 36.09, 35.85 | 1.04 to 1.05 | 27, 27, 26 | 52, 312, 130 | 11.5, 10.4, 10.6 |
| | now | | 35.93, 36.04, 36.94 | 1.05 to 1.07 | 11, 12, 13 | 26, 148, 56 | 10.3, 10.2, 10.7 |
| `nothing-shared` | before | 902 | 35.41 | 1.03 | 28 | 289 | 11.0 |
| | now | | 35.31 | 1.03 | 10 | 19 | **12.6** |
| `incompressible` | before | 901 | 29.21 | 1.06 | 28 | 40 | 9.8 |
| | now | | **41.41** | **1.50** | 9 | 39 | 10.0 |
| `wide` | before | 903 | 50.48 | 1.08 | 20 | 78 | 34.0 |
| | now | | **51.83** | **1.11** | 17 | **159** | **40.2** |
| `busy-hosts` | now | 901 to 903 | 41.45, 37.52, 46.99 | **1.17**, 1.06, **1.33** | 21, 22, 32 | 32, 42, 97 | 13.9, 11.2, 11.5 |
| the same, with `slow-disk` on a destination | now | 903 | 43.26 | 1.23 | 34 | 58 | 11.5 |
| `giant`: 32 GiB and 1 GiB | now | 901 | 29.92 | 1.07 | 18 | 33 | 10.4 |
| `deep` | now | 902 | 47.91 | see below | 206 | 295 | 14.9 |

No run had an abort, or slowed a guest. These aims are **missed**:

- **`busy-hosts` at 1.08 times the floor** was met in one run of three. Its pauses meet their aims of 40 and 100 ms. In earlier runs the uplink dipped for 15 s after about
  13 GB had been written to the vaults. We suspect this machine's disk, and have not proven it. The forecast half way was 11% low in one run, and 13% high in another.
- **`deep` at 1.5 times the machine's tightest limit.** That limit was the disk's: 25 GB at 1.25 GB/s, or 20 s. So `deep` took 2.4 times as long. Its plan foretold 5 s,
  since a plan knows nothing of disks. Two earlier runs had pauses of 456 and 664 ms.
- **8 CPU seconds for each GB.** [The journal](transfer.md#cpu) says where the time goes.
- **`wide` no slower than before**, in its one run.

**The slow run of `incompressible` was a defect**, and appeared in two of four more alternated runs (41.5, 29.3, 29.3 and 41.3 s, against 29.2 to 29.8 s before).
All the first moves went to one destination rack. [It has been mended](admission.md#the-first-orders). Two runs since then took 29.3 s, but they were
not timed alternately.

**Later, at `adc4bdc`**, `standard` took 38.1, 36.1 and 36.1 s, with 3 to 6% more CPU than at `bc75d3f`, and once a pause of 1 s. `wide` took 64.0, 53.9 and 51.9 s
on a machine with busy neighbours, with worst pauses of 241 to 498 ms. **Both miss their aims.** [The journal](cpu.md#the-result) has those runs, and more of `slow-hosts`.

With quieter neighbours, `wide` took 52.3 and 52.1 s at `6218b5f`, with worst pauses of 84 and 87 ms and 11 to 14% more CPU than at `bc75d3f`. A third run, with busy ones, took 75.4 s.
At `9ef4a86`, `standard` took 37.7, 35.8 and 36.4 s, with worst pauses of **414**, 59 and **431** ms ([the journal](clean-up.md#the-result)).

## Slow hosts

`bench/slow-hosts`, on an idle machine of 32 cores. Three of twelve destinations are slow: one in its link, one in its disk and one in
its cores. The drain took 38.6, 40.2 and 37.1 s, and 35.0 s in one run without the faults. The worst pause was 58 ms, and there was no
abort and no resend. [The journal](slow-hosts.md#the-result) has the runs with a slow leader, dedup server and holder.

## Real memory

Emulated guests share whole pages only. Real memory also has pages that are similar, and Gangway compresses those against each other.
[The journal](similarity.md#drains) has the runs.

| workload | before (`10d9871`) | now (`124d676`) | aim |
|---|---|---|---|
| 24 running Linux guests of 256 MiB at 500 Mbps; three runs each, timed alternately | 7.7 s | 5.6 to 6.1 s: 0.78 to 0.85 times the floor | |
| their pauses: p50, p99, median of the runs | 56, 84 ms | **75, 169 ms** | no longer: **missed** |
| `clones`, likewise | 1.41 times the floor | 1.29 | 1.15: **missed** |
| [the corpus](../bench/corpus/README.md) into an empty rack: core bytes over the floor's | | 0.80 | a time of 0.80: not shown |
| the corpus with residents, likewise | 1.02, with bases off | 0.79 | a time of 0.72: **missed** |

The corpus has been drained only once each way, on an overloaded machine, so its times are not given. Without a network, the two kinds of guest that
were kept out of tuning leave 0.88 of their floor, and the other four 0.70.

Those Linux guests were started by Gangway's own launcher, which is gone. [Domains](#domains-that-libvirt-runs) are slower.

## Domains that libvirt runs

These ran on libvirt 11.3 and QEMU 10.0, under software emulation. [The lab's guide](../lab/README.md#libvirt) says how they are measured.

**At the real size**, on separate machines of 8 cores. Each domain has 8 GiB, of which 6 GiB are in use. The three runs are of `f446195`, and the others of `1e4d000`, on other machines. The audits passed.

| scenario | | drain, s | over the floor | core | pause p50, worst, ms | aborts |
|---|---|---|---|---|---|---|
| `true-size-libvirt`: 8 domains, 2 Gbps | Gangway | 101.7, 103.0, 99.8 | **1.12, 1.13, 1.10** | 23.3 GB | 72, 101; 78, 100; 86, 102 | 0 |
| | Gangway, earlier | 99.0 | 1.09 | 23.3 GB | 56, **205** | 0 |
| | `virsh migrate` | 119.7 | 1.32 | 27.4 GB | 352, 790 | 0 |
| | the aim | | 1.25 | | 120, 200 | 0 |
| `writer-libvirt`: 115 MB/s of random bytes, 400 Mbps | Gangway | 91.4 | 1.76 | 4.3 GB | 115 | 0 |

The floor was worked out once, in the earlier run. That run missed the aim for its worst pause by 5 ms: QEMU took 87 ms to stop that guest; the next longest pause was 85 ms. By Gangway's own report the writer was slowed by up to 80%; the lab could not yet measure that.
`virsh migrate` moved the same domains back, all at once, with four TLS channels each and zstd at level 2, over a link that was limited to the cap. Its bytes and pauses are libvirt's own figures.
