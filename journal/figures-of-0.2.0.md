# Timings on the way to 0.2.0

## Each aim, and its result

The results are [the published runs](../docs/benchmarks.md), unless they link elsewhere. Ratios are of medians.

| aim | result | |
|---|---|---|
| `domains`, 20 Gbps: no slower than virsh | 1.41 times its time: [out of cores](bound-by-cores.md) | **missed** |
| at 2 Gbps: 1.10 times the floor | 1.09 | met |
| `domains-alike`: 2.3 times as fast as virsh | 2.19 | **missed** |
| `fleet`: 1.5 times as fast at 2 Gbps; 3 times at 500 Mbps | 1.37; 2.69 | **missed** |
| pauses at 2 Gbps: median 60 ms, worst 150 | 62 to 74; 106 | median **missed** |
| at 20 Gbps: 80, 200 | 135 to 204; 348 | **missed** |
| daemons' CPU: 7 s/GB | 6.4 to 7.3 at 20 Gbps; 9.3 to 10.1 at 2 | met only at 20 Gbps, twice in three |
| all CPU below virsh's | in two rows of eight | **missed** |
| no abort, resend or failed audit | none without a fault | met |
| disks of 50 MB/s: 10% longer | 0% | met |
| a writer: within the pause limit, slowed by 20% at most | 194 ms; not slowed; its true rate was not measured | met |
| `standard` and `wide` no slower | 1% slower; 10% slower in one pair | **missed** |
| 160 and 1,280 tiny domains: 1.2 times virsh's time | 1.88; 2.11 | **missed** |
| the same: no abort or late pause | none | met |
| starved hosts: 1% of pauses late | [5%](overload.md#a-quarter-of-a-core) | **missed** |
| slow lookups and silent outsiders cost nothing | [not timed again](asking-hosts.md) | |
| a failure: stalls under 1 or 2.5 s; 10% longer | 0.05 and 2.2 s; 2 to 9% | met in the 5 cases run, of 20 |
| an idle host: 0.5% of a core, one call a second | [0.3%, 0.25](large-fleet.md) | met |
| 400 racks: plans in 5 s | [2.1 to 3.4 s](large-fleet.md#400-racks) | met |
| forecasts: the plan within 25%; half way, 10% | see below | **missed** in the shortest drains |
| a source: 1.15 GB/s; a rack: 1.15 times its floor | [0.55 to 0.84; 1.8](separate-machines.md) | **missed** |
| staged `domains`: a fifth of the time, 1.2 times the bytes | 0.13, at worst 0.19; 1.04 | met |
| staged `fleet`: half the time | 0.54 | **missed** |

## The published runs

| row | commit, first seed | daemons' CPU, s/GB | took, s | the plan | half way |
|---|---|---|---|---|---|
| `fleet@500Mbps` | `0308b566`, 6001 | 12.9, 11.6, 11.9 | 6.9, 6.3, 6.8 | **9.3, 9.9, 10.2** | **8.0**, 6.8, 7.0 |
| `domains@2Gbps` | the same | 9.7, 9.3, 10.1 | 46.0, 46.0, 46.0 | 47.4, 47.9, 47.8 | 46.6, 44.5, 46.8 |
| `domains@20Gbps` | the same | 6.8, 6.4, 7.3 | 12.0, 11.0, 14.4 | 12.8, 12.8, 12.9 | 10.8, 10.4, 13.0 |
| `domains@1Gbps` | `1a7d2afb`, 5001 | 11.6, 10.9, 10.8 | 91.0, 90.8, 90.7 | 95.7, 97.3, 97.9 | 87.4, 90.1, 96.1 |
| the same, staged | the same | | 11.9, 11.9, 17.3 | 14.2, 14.2, 14.2 | **9.8, 9.6**, 15.6 |
| `fleet@500Mbps`, staged | the same | 18.0, 17.1, 16.7 | 4.0, 3.6, 3.6 | **2.5, 2.5, 2.5** | 3.6, 3.5, 3.4 |
| `fleet@2Gbps` | `dbbbdefb`, 4001 | 10.2, 10.1, 9.9 | 4.2, 4.3, 4.2 | **2.6, 2.6, 2.6** | 4.0, 4.0, 4.3 |
| `domains-alike` | the same | 8.7, 8.4, 8.6 | 43.2, 43.1, 43.2 | 43.8, 45.1, 45.0 | 39.5, 46.8, 42.0 |
| slow disks | the same | 10.6, 10.4, 10.2 | 46.0, 46.0, 46.2 | 47.0, 47.6, 47.7 | 44.6, 44.7, 45.0 |
| `writer` | the same | 12.5, 12.1, 11.5 | 3.6, 3.7, 3.5 | **1.7, 1.7, 1.6** | 3.6, 3.7, 3.6 |
| `tiny-160` | the same | 7.8, 8.2, 7.4 | 7.6, 8.6, 7.8 | 7.7, 7.7, 7.7 | 7.2, 8.2, 7.8 |
| `tiny-1280` | the same | 11.8, 11.3, 11.9 | 65.1, 63.0, 66.7 | 61.6, 61.5, 61.5 | 63.7, 61.6, 66.5 |

- The hypervisor took 2.4 cores from our third run at 20 Gbps, 1.4 from virsh's, and 1.6 from virsh's second at 2 Gbps. Its third there was left out for time.
- `standard` and `wide` are of `dbbbdefb`. `wide`, with seed 4003, cost the daemons 1,214 CPU seconds against 0.1.0's 1,054, and its worst pause was 300 ms against 165. The hypervisor took some CPU in that round. The cause was not looked for.
- Nova and the failures are of `01335d2b`. With twenty at once, one of Nova's own migrations failed. Its logs were not kept, so the cause is unknown.

## Three runs each of `f6fff927`

These have the latest alternating runs of release 0.1.0 with domains, from `--seed 3001`. "16" is `domains`, "24" is `fleet`, and "160" is `tiny-160`.

| drain (floor) | way | drain, s | aborts | median pause, ms | worst pause, ms | core, GB | all CPU, s |
|---|---|---|---|---|---|---|---|
| 16 at 2 Gbps (42.1 s) | Gangway | **46.0, 46.2, 46.1** | 0, 0, 0 | 64, 75, 66 | 94, 96, 84 | 11.1 | 382, 407, 360 |
| | `virsh migrate` | 57.1, 57.1, 57.1 | | 175, 152, 191 | 327, 348, 277 | 14.0 | 301, 312, 281 |
| | release 0.1.0 | 53.1, 63.0, 56.2 | 6, 0, 1 | 120, 164, 160 | 1,174, 1,162, 582 | 11.2 | 594, 646, 587 |
| 16 at 20 Gbps (4.2 s) | Gangway | 11.9, 15.5, 11.8 | 0, 0, 0 | 119, 145, 120 | 211, 339, 227 | 14.3 | 250, 317, 258 |
| | `virsh migrate` | **9.1, 9.5, 8.9** | | 70, 73, 75 | 123, 129, 156 | 14.1 | 238, 244, 232 |
| | release 0.1.0 | 57.0, 43.3, 25.6 | 2, 1, 0 | 228, 202, 183 | 314, 585, 295 | 11.2 | 689, 546, 502 |
| 24 at 500 Mbps (7.3 s) | Gangway | **6.7, 6.5, 6.5** | 0, 0, 0 | 110, 107, 112 | 236, 141, 207 | 0.32 | 87, 84, 84 |
| | `virsh migrate` | 19.0, 18.5, 18.4 | | 174, 132, 172 | 403, 373, 408 | 1.06 | 116, 110, 106 |
| 160 at 25 Gbps, two runs only | Gangway | 12.6, 8.1 | 0, 0 | 88, 88 | 284, 380 | 0.02 | 177, 171 |
| | `virsh migrate` | **4.2, 4.0** | | 44, 38 | 123, 90 | 0.14 | 105, 103 |

## Single runs

These are earlier runs of the main branch, by `bench/libvirt/table`, on libvirt 11.3.
Each column had a fresh virtual machine of 32 cores, so **a step between columns is no measure of one change**. A star marks a run in which that machine's hypervisor took 2 to 7 cores.

| drain, s | `b29b116c` | `84edd79b` | `fabccb2d` | `166348bc` | `1c969be0` | `1611cdcc` | `a0740526` | [virsh](tuning-virsh.md) |
|---|---|---|---|---|---|---|---|---|
| what was new | | | page cache, codecs | admission | a move's steps | | | |
| `domains`, 20 Gbps | 64.2\* | 60.4\* | 19.7, 18.8 | 16.4 | 14.1, 15.6 | 13.2 | 24.2\* | 8.4 |
| `domains`, 2 Gbps | | | 49.4 | | 46.0 | | | 56.9 |
| the same, disks of 50 MB/s | | | 49.9 | | | | 45.9 | |
| `domains-alike`, 1 Gbps | | | | | | | 43.0 | 94.3 |
| `fleet`, 2 Gbps | | 15.9\* | | 7.4 | 5.2 | | 6.1\* | 5.8 |
| `fleet`, 500 Mbps | | | | 8.4 | 6.9 | | | 18.2 |
| `writer`, 20 Gbps | | 5.8 | | | 3.8 | | 3.8 | 2.0 |
| `tiny-160` | 8.3 | 11.5\* | | 8.7 | 7.7 | 8.1 | 16.2\* | 3.9 |
| `tiny-1280` | | did not end\* | | 70.5 | | 70.8 | | 29.7 |

## What went wrong

- **Every starred run had aborts or late pauses**, at `a0740526` too: two aborts in `domains`, and one in `tiny-160`. Two other runs of `domains` at 20 Gbps had one abort each.
- `tiny-1280` at `84edd79b` had 828 aborts in two minutes, and then its coordinator stopped answering. Nothing limited its moves, and the lab let 128 daemons starve the control hosts. Both were changed before the next run.
- That next run failed its audit, [probably through a reused process id](libvirt-lab.md#tiny-domains). Every other finished run in the table passed.
- A variant of `fabccb2d` that wrote every page to the slow disks resent 18 pages. `4bd55e74` mended a wrong lookup in spilled pages, and the one repeat then passed.

The writer was never slowed, and its last pause was 167 ms. Its true rate was not measured; such a guest alone wrote 290 MB/s of fresh pages.
A tiny domain's move costs all processes 1.1 to 1.3 CPU seconds, against virsh's 0.64. `standard` and `wide` were not timed.

## The machine matters

From `fabccb2d` on, about 100 GiB of the machine's memory was touched before the runs, since its hypervisor provides memory lazily.
Release 0.1.0 then took 22.1 s for `domains` at 20 Gbps, and we guessed that the touching had made it so fast. That was wrong: on another machine, prepared alike, it took 40 to 59 s.
It waits for its disk, so the disks probably differed.

## Three runs each of `74a5add6`

These were the published figures before those of `f6fff927`. They were taken by the same method, with `--seed 1001`. "16" is `domains`, and "24" is `fleet`.

| drain (floor) | way | drain, s | aborts | median pause, ms | worst pause, ms | core, GB | all CPU, s |
|---|---|---|---|---|---|---|---|
| 16 at 2 Gbps (42.1 s) | Gangway | **46.2, 46.1, 46.2** | 0, 0, 0 | 75, 74, 79 | 110, 108, 113 | 11.1 | 405, 373, 427 |
| | `virsh migrate` | 57.0, 57.0, 57.0 | | 161, 186, 162 | 443, 335, 293 | 14.0 | 300, 292, 332 |
| | release 0.1.0 | 70.3, 57.0, 67.3 | 1, 0, 14 | 166, 96, 170 | 1,111, 1,164, 1,199 | 11.2 | 669, 562, 654 |
| 16 at 20 Gbps (4.2 s) | Gangway | 13.8, 12.6, 13.1 | 0, 0, 0 | 178, 143, 138 | 244, 322, 317 | 14.6 | 267, 255, 267 |
| | `virsh migrate` | **9.6, 9.1, 9.7** | | 69, 77, 70 | 168, 173, 118 | 14.1 | 246, 239, 250 |
| | release 0.1.0 | 39.7, 50.6, 59.0 | 4, 6, 5 | 136, 207, 173 | 481, 316, 516 | 11.2 | 518, 589, 662 |
| 24 at 2 Gbps (1.8 s) | Gangway | **4.6, 4.5**, 5.8 | 0, 0, 1 | 143, 143, 137 | 260, 375, 281 | 0.45 | 69, 65, 72 |
| | `virsh migrate` | 5.7, 5.8, 5.8 | | 115, 123, 118 | 294, 409, 395 | 1.16 | 49, 49, 47 |

Every audit passed, no page was resent, and no second exceeded the cap. At 20 Gbps `virsh migrate` is faster, and it always uses less CPU.

| Gangway | pauses over the limit of 300 ms | daemons' CPU, s/GB | the plan, s | the forecast half way, s |
|---|---|---|---|---|
| 16 at 2 Gbps | 0, 0, 0 | 10.3, 10.3, 10.6 | 47.4, 47.3, 47.2 | 46.0, 46.2, 42.2 |
| 16 at 20 Gbps | 0, 1, 2 | 7.2, 7.0, 7.2 | 12.0, 12.1, 12.0 | 12.0, 20.4, 15.7 |
| 24 at 2 Gbps | 0, 1, 0 | 10.7, 10.0, 9.4 | 2.5, 2.7, 3.0 | 7.6, 5.6, 6.5 |

At 20 Gbps the median of `f6fff927` is 11.9 s against 13.1 s here, but its worst run is 15.5 s against 13.8 s. The two were not timed alternately, so that shows no gain.

## `wide`, again

One pair of runs had given 57.7 s, against 52.4 s for 0.1.0. Three more pairs, at `0d62b88b` with seeds from 7001, do not confirm that it is slower.
Where the machine had its cores, it took 52.4 and 54.4 s against 55.2 s, with 6 to 11% more CPU in the daemons.
In the other three runs, its processors waited for real ones for 430 to 1,226 s. It then took 103.5 s with 43 aborts, and 0.1.0 took 92.4 s with 16, and once did not finish.
