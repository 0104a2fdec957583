# The figures of the first design

These were the benchmarks until `f0f4536`, when every pause read all memory and waited for a disk. They are kept for
comparison. [docs/benchmarks.md](../docs/benchmarks.md) has the present figures.

Unless it says otherwise, the machine was a virtual one with 32 AMD EPYC cores, 125 GiB and one disk for
all hosts' vaults and the store. It ran nothing else, but its physical host had other tenants. TLS, two
synced copies and the full sweep were on, every audit passed, and no second exceeded the cap.

## Against the aims

| scenario | aim | measured | |
|---|---|---|---|
| `standard` | 1.15 times the floor | 1.04 to 1.13, in nine runs | met; the further aim of 1.05 in five |
| | 1.5 times faster than `--dedup off` | 1.7 | met |
| | a median pause of 50 ms | 25 to 33 ms | met |
| | 200 ms at p99, and 300 at worst | under 75 ms in four runs; the worst was 345 to 884 in five | **missed** when the disk is slow to sync |
| | no aborts, slowdown at most 5% | two aborts in one run; 0% | met in eight runs |
| | 8 CPU seconds for each GB | 10.5 to 13.1 | **missed** |
| | a daemon: 256 MiB and 2% of its guests | at most 194 MiB | met |
| `incompressible` | 1.08 times the floor | 1.073 | met, in one run |
| `nothing-shared` | 1.06 times the floor | 1.050 | met, in one run |
| `deep` | 1.5 times the machine's limit | 44 to 55 s: 1.9 to 2.4 times, and once 4.0; 111 s on a starved machine | **missed** |
| | worst pause 300 ms, slowdown 5% | at most 288 ms and 4.8%, with no abort, in five runs of six | met, but for the starved run |
| | 8 CPU seconds for each GB; a daemon of 420 MiB | 15 to 22; 426 to 463 MiB, in those five | **missed** |
| `standard`, one fault | at most 10% longer | 0 to 4%; once 16%, on a starved machine | met in time; pauses reached 407 ms when a leader was killed |

## The baseline and now

`standard`, whose floor is 34.4 s. The baseline (`c7eb637`) was timed alternately with `6a72d56`, by
`gangway-lab run scenarios/standard.toml --seed N` in each tree. Later commits change the ledger's service, refusals
and messages.

| commit | seed | drain, s | over the floor | core bytes over the floor's | pause p50, p99, worst, ms | CPU s for each GB | daemon, MiB |
|---|---|---|---|---|---|---|---|
| baseline | 701 | 37.82 | 1.100 | 1.045 | 31, 134, 157 | 12.9 | 274 |
| baseline | 702 | 36.59 | 1.063 | 1.045 | 30, 50, 52 | 11.9 | 278 |
| baseline | 703 | 36.76 | 1.069 | 1.045 | 32, 259, 316 | 12.4 | 316 |
| `6a72d56` | 701 | 35.87 | 1.043 | 1.028 | 29, 262, 345 | 11.0 | 166 |
| `6a72d56` | 702 | 35.92 | 1.044 | 1.028 | 25, 40, 43 | 10.5 | 144 |
| `6a72d56` | 703 | 36.64 | 1.065 | 1.028 | 28, 314, 530 | 10.7 | 147 |

No run had an abort, a resend or any slowing. Core bytes fell by 1.6%, CPU by 14% and the largest daemon by
half. Each seed was faster and the median fell by 2.3%, but the ranges just overlap, and the series began with the baseline
on a cold machine: **the gain in time is small**. The baseline already had short names, deltas and placement by content.

Six more runs at `85468cd`, on another machine, each beside a process that synced one byte every 50 ms:

| seed | 801 | 802 | 803 | 804 | 805 | 806 |
|---|---|---|---|---|---|---|
| drain, s | 35.99 | 35.94 | 35.94 | 38.98 | 36.89 | 36.34 |
| pause p50, p99, worst, ms | 32, 50, 52 | 29, 58, 70 | 28, 69, 71 | 33, 883, 884 | 28, 362, 591 | 28, 443, 447 |
| aborts | 0 | 0 | 0 | 2 | 0 | 0 |
| CPU s for each GB | 13.1 | 11.8 | 11.2 | 12.4 | 10.9 | 10.8 |
| that process's longest sync, if over 100 ms | | | 210 | at least 420 | 230 | 130 |

**The long pauses come with a slow disk.** In each run that had them, that process's syncs were slow too, in the drain's last
third. A commit needs the vault and then the store to sync, and all hosts and the store share the one disk here. Once the root
has been sent, the source must wait for the outcome. The baseline has such runs too, but they have not been shown
to be as frequent there.

## The other runs

At `6a72d56`. **Each is a single run.** None resent a page. Those marked * were made while the machine's
processors waited 604 s in all for the host's, which other tenants share; in the other series it was 6 and 7 s.

| run | seed | drain, s | over the floor | core bytes over the floor's | pause p50, p99, worst, ms | aborts | worst slowdown | CPU s for each GB | daemon, MiB |
|---|---|---|---|---|---|---|---|---|---|
| `incompressible` | 701 | 29.59 | 1.073 | 1.044 | 26, 56, 56 | 0 | 0 | 9.8 | 114 |
| `nothing-shared` | 701 | 36.07 | 1.050 | 1.014 | 28, 560, 560 | 0 | 0 | 11.8 | 127 |
| **`standard` with less** | | | | | | | | | |
| `dedup-host` | 702 | 43.68 | 1.269 | 1.197 | 24, 35, 39 | 0 | 0 | 10.4 | 157 |
| `dedup-off` | 701 | 61.94 | 1.801 | 1.778 | 25, 34, 35 | 0 | 0 | 13.0 | 98 |
| `compress-off` * | 703 | 80.73 | 2.347 | 2.113 | 50, 2210, 2215 | 0 | 0 | 12.9 | 139 |
| **`standard` with a fault at 50%** | | | | | | | | | |
| `kill-dedup-server` | 701 | 36.10 | 1.050 | 1.028 | 27, 141, 197 | 0 | 0 | 11.3 | 174 |
| `kill-rack-lead` | 702 | 37.27 | 1.083 | 1.030 | 30, 155, 407 | 0 | 0 | 11.2 | 163 |
| `kill-coordinator` | 702 | 36.04 | 1.048 | 1.029 | 27, 45, 47 | 0 | 0 | 11.3 | 137 |
| `holder-power-loss` * | 703 | 42.55 | 1.237 | 1.032 | 55, 934, 1360 | 4 | 6% | 13.0 | 212 |
| **uneven loads** | | | | | | | | | |
| `tight` | 701 | 45.30 | 1.115 | 1.104 | 20, 33, 33 | 0 | 0 | 14.0 | 82 |
| `funnel` | 702 | 26.58 | 1.061 | 1.048 | 17, 26, 26 | 0 | 0 | 11.8 | 95 |
| `clones` | 702 | 30.62 | 1.379 | 1.347 | 14, 24, 36 | 0 | 0 | 8.6 | 58 |
| `mixed`: clones among loners | 702 | 16.65 | 1.066 | 1.031 | 28, 92, 92 | 0 | 0 | 7.2 | 136 |
| `writers`, faster than the cap * | 703 | 24.81 | 1.361 | 1.351 | 30, 53, 53 | 0 | 4% | 29.1 | 50 |
| `real-files`, from `/usr` * | 703 | 19.26 | 1.039 | 1.021 | 30, 55, 55 | 0 | 0 | 15.0 | 91 |

Without compression `standard` takes over twice as long, and without deduplication 1.7 times. Sharing
within each host alone takes 1.2 times as long as across the rack. Each kill lasts 3 s, and the holder stays off.
At `85468cd` with seed 803, on a machine that was not starved, `holder-power-loss` took 36.58 s, with two aborts and pauses of up to
161 ms, and `compress-off` 75.43 s, with pauses of up to 589.

Two designs that lost are older. These are single runs at `c4e2c0b`, on a 32-core Intel machine that was
**busy with other work**:

| run | over the floor | core bytes over the floor's | worst pause, ms | worst slowdown | CPU s for each GB |
|---|---|---|---|---|---|
| `writers` | 1.27 | 1.26 | 86 | 14% | 26.1 |
| `no-deltas`: the same without deltas | 1.83 | 1.81 | 47 | 41% | 32.0 |
| `real-files` | 1.04 | 1.02 | 48 | 0 | 13.8 |
| `level-3`: the same with zstd's level 3 | 1.00 | 0.98 | 72 | 0 | 14.4 |

So `writers` now slows its guests less than it did, and takes longer.

### `deep`

Four guests of 8 GiB, two of which write 500 MB/s. Each series was on another virtual machine. The *limit* is the
tightest of those that `bench/limits/measure.py` found straight after the run. It was always the disk's: 25.2 GB, twice the floor's bytes. The
others were 4.0 s for the cap, under 3 for the network, 0.7 for first touch, and 5 to 7 for hashing and compressing.

| commit | seed | drain, s | limit, s | worst pause, ms | aborted pauses | worst slowdown | CPU s for each GB | daemon, MiB |
|---|---|---|---|---|---|---|---|---|
| `aa9e436` | 501 | none in 90 | | 273 | 12 | 58% | 40.4 | 764 |
| | 502 | 80.1 | | 276 | 4 | 18% | 28.1 | 587 |
| | 503 | 67.1 | | 275 | 2 | 18% | 24.1 | 579 |
| `68f7f6b`, alternately with those | 501 | 56.0 | | 264 | 1 | 4% | 18.9 | 467 |
| | 502 | 42.3 | | 263 | 1 | 6% | 17.0 | 462 |
| | 503 | 64.1 | | 286 | 1 | 11% | 20.1 | 488 |
| `6a72d56` | 701 | 44.1 | 21.7 | 265 | 0 | 0 | 19.4 | 440 |
| | 702 | 49.1 | 12.3 | 276 | 0 | 0 | 15.4 | 426 |
| | 703 * | 111.3 | 25.2 | 286 | 7 | 21% | 32.9 | 609 |
| `85468cd` | 802 | 55.4 | 22.9 | 270 | 0 | 4.8% | 22.1 | 463 |
| | 804 | 52.7 | 23.1 | 288 | 0 | 1.6% | 19.7 | 446 |
| | 806 | 43.8 | 22.9 | 268 | 0 | 0 | 17.1 | 441 |

**The first bottleneck is the disk.** In the last three runs the cold pages were across after 31 to 37 s. For 10 to 20 s of
that the disk took only 400 MB/s, with a quarter of the processors waiting for it, where the limit's measurement gets
1,100. Whether our frequent syncs cause that is not known. **The second is the heavy writers' rounds**: 13 to 19 s more, for two in turn,
with most processors idle. On an Intel machine those took 3 s and the whole drain 31.0 s, in one run just before `33e9365`; there the
destination's event loop had been the limit of a round. [The journal](large-guests.md) has what was tried.

## Above the floor

The report's `breakdown` divides the time of the busiest uplink, and in the same way the bytes that entered all racks.
Totals are the kernel's, the parts come from the sources' accounts, and `control` is the remainder.
`standard` is seed 702, its median run. The others are the runs above.

| seconds | `standard` | `incompressible` | `nothing-shared` | `tight` | `funnel` | `clones` |
|---|---|---|---|---|---|---|
| the floor | 34.41 | 27.58 | 34.36 | 40.63 | 25.04 | 22.21 |
| pages beyond the floor | 0.30 | 0.79 | 0.00 | 3.39 | 0.64 | 1.58 |
| offers | 0.22 | 0.08 | 0.05 | 0.18 | 0.15 | 2.96 |
| headers | 0.38 | 0.28 | 0.38 | 0.46 | 0.27 | 0.78 |
| control | 0.04 | 0.03 | 0.01 | 0.08 | 0.05 | 0.94 |
| idle at the start | 0.20 | 0.20 | 0.07 | 0.10 | 0.10 | 0.16 |
| idle in the middle | 0.32 | 0.46 | 1.14 | 0.41 | 0.27 | 2.00 |
| idle at the end | 0.06 | 0.18 | 0.06 | 0.05 | 0.05 | 0.00 |
| **the drain** | 35.92 | 29.59 | 36.07 | 45.30 | 26.58 | 30.62 |

In the run that is plotted below, the bytes were 6,852 MB for the floor, 49 for pages beyond it, 45 for offers,
82 for headers, 7 for control and 17 in reverse.

- *Pages beyond the floor* were written during the drain, or went to more than one rack; less what
  better compression saved. In seconds it also holds the busiest uplink's excess over an even share.
- *Headers* are TLS, TCP, IP, Ethernet and a move's own messages. *Control* is all else that goes the
  same way, such as grants and the ledger. *Reverse* enters the drained racks: pulls and acknowledgements.
- *Idle* is the unused share of the cap. The start lasts until a tenth of a second is 90% full, and the
  end follows the last such tenth. The middle includes the margin, about 1%, that keeps the cap.

The plots are of `standard` at `6a72d56` with seed 601 (35.8 s), on an Intel machine with a little other work. The cap
holds for every second; a tenth of one may exceed it.

![Each uplink's use against the cap, over the drain](../docs/uplinks.png)

![Each guest's pause, by when it began](../docs/pauses.png)

## Real guests

`make linux-guest && bench/qemu/compare FOLDER`, at commit `dc5938c`. 24 Linux guests of 256 MiB under
software emulation (12 nginx, 6 SQLite, 6 gcc), each keeping a core busy, leave one rack for another.
The three ways were timed alternately on an idle 32-core machine, three runs each, on freshly booted
guests. The table has every run's time, the worst run's bytes and CPU, and the pauses of all three.

| cap | way | drains, s | core | pause p50 | pause p99 | CPU | runs intact |
|---|---|---|---|---|---|---|---|
| 500 Mbps | Gangway | 7.63, 7.73, 8.01 | 466 MB | 67 ms | 182 ms | 85 s | 3 of 3 |
| 500 Mbps | QEMU at its best | 16.99, 17.21, 17.30 | 1,044 MB | 211 ms | 395 ms | 98 s | 3 of 3 |
| 500 Mbps | QEMU's default | 46.87, 46.87, 46.88 | 2,915 MB | 268 ms | 433 ms | 24 s | 3 of 3 |
| 2 Gbps | Gangway | 2.71, 2.79, 3.58 | 467 MB | 96 ms | 280 ms | 40 s | 3 of 3 |
| 2 Gbps | QEMU at its best | 4.65, 4.68, 4.75 | 1,098 MB | 136 ms | 262 ms | 54 s | 3 of 3 |
| 2 Gbps | QEMU's default | 12.10, 12.13, 12.20 | 2,873 MB | 158 ms | 306 ms | 16 s | 3 of 3 |

| QEMU at its best over Gangway | by medians | its best run over our worst | aim: 1.5 |
|---|---|---|---|
| 500 Mbps | 2.23 | 2.12 | met |
| 2 Gbps | 1.68 | 1.30 | met in two runs of three |

Where Gangway is worse:

- **It does not fill 2 Gbps**, where its floor is 1.8 s, and QEMU does. All seven hosts' daemons share the eight
  cores that the guests leave. Under 3 of the 32 were idle, and the disk was busy two fifths of the time.
- **Its longest pause at 2 Gbps was longer**: 280 ms against 262.
- **It is less steady.** The slow run at 2 Gbps was the machine's first at that cap, as in two earlier series.
  The cause is not known.
- **It needs more CPU than QEMU's default**: 2.5 to 3.5 times, in its worst runs.
- **It writes two copies of what it moves to disk**, where QEMU writes nothing.

"At its best" is multifd with zstd and TLS, at the fastest level and number at a time that were found for
each cap (`journal/qemu.md`). The default is one plain stream for each guest, 2 or 3 at a time. For both,
the uplink's queue enforces the cap and the destinations are started before the clock; Gangway starts
its own within it. Gangway runs its event loop and its urgent work above the guests' priority, and QEMU
does not. CPU is all daemons from their start for Gangway, and QEMU's threads other than the guests'
during each move for QEMU.

### Emulated memory beside real

| share of all pages | `standard`, emulated | these real guests |
|---|---|---|
| zero | 19% | 58% |
| in another guest too | 38% | 20% |
| private | 43% | 22% |
| distinct, and so to be sent | 43% | 23% |
| their ratio under `zstd -1` | 2.0 | 3.3 |
| left with both | 21% | 7% |

The real guests are under a minute old, so most of their memory is untouched. Of the pages that are not
zero, 47% are shared in `standard` and 48% in the real guests. The real guests' programs are Debian's,
but their sites, accounts and sources are generated, and that affects the ratio.
