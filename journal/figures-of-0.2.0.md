# Timings on the way to 0.2.0

[The benchmarks](../docs/benchmarks.md) have the rows that were timed three times, alternately. These are the other runs of the main branch, by `bench/libvirt/table`, on libvirt 11.3.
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
