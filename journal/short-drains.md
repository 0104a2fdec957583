# A drain of three seconds

**Problem.** 24 real guests at 2 Gbps have a floor of 1.8 s. Gangway took 5.4 s and QEMU 4.9. The leads'
debug logs showed the uplink a third used, and `perf` showed where the daemons' 22 s of CPU went.
Planning was not the cause: the survey and the plan together take 20 to 40 ms on an idle machine.

All figures here are single runs of `bench/qemu/fleet.toml` at 2 Gbps, made to choose between options.

## Blank memory

A fifth of the CPU was the kernel clearing the destinations' memory, 58% of which was to stay zero. On a
virtual machine whose host had taken that memory back, the first second of a drain did little else. Now
the source says which stretches of 2 MiB are blank, and the destination does not touch them. Its sweep
would, so a sweep skips a stretch that should be zero if `SEEK_DATA` says that it is a hole. `mincore`
would not do, since it calls a swapped page absent. The price is that a move no longer shows that
`run_dir` has room for the whole guest.

## How many at once

The trials and the cuts that this section describes were [later removed](admission.md).

Admission began with four moves and tried more every 0.6 s, judged by ticks that were mostly noise. The
first guess was that it only had to begin higher. On an idle 32-core machine, at `8cf0746` with its
constants changed:

| moves at first | drain | p99 pause |
|---|---|---|
| 7 | 4.1, 4.1 s | 163, 150 ms |
| 12 | 4.0, 3.5 s | 229, 164 ms |
| 12, with the workers at nice 0 | 3.9, 4.0 s | 183, 174 ms |
| 24 | 3.7, 3.7 s | 229, 252 ms |

That was wrong. Moves that begin together wait for the same shared pages, and end together. So they went in
waves, and between two waves the uplink was nearly idle for 0.5 s: last rounds, pauses, and the start of the
next QEMUs. More at once only made fewer, longer waves.

Now a source tells its lead when a move has offered its cold pages, and the next begins then. Only short
moves get this: the number that may be waning is the number that would fill the uplink in one second, by
the plan's estimates, and at most 8. An overrun pause ends it.

At first that gained little. Rounds of 600 pages took 270 ms behind the new moves' cold pages, and their
guests waited for calm until those were done. A round of up to 1,024 pages is now urgent, as the pause
that it predicts will be. On a machine with some other work:

| | drain | median pause | p99 pause |
|---|---|---|---|
| making way, 6 at first | 3.4, 3.1 s | 125, 132 ms | 203, 270 ms |
| and small rounds urgent | 2.6, 3.9, 3.1, 2.5 s | 160, 122, 131, 97 ms | 210, 241, 199, 234 ms |
| and with trials of more | 2.5 s | 109 ms | 167 ms |

The spread is as large as the differences; the slow runs were those that had to wait for fresh memory.
Pauses now overlap other moves' bulk, and are longer for it: in waves their median was about 80 ms.

## The first result, which missed

At `cd7dfc8`, timed alternately on an idle machine, Gangway took 3.19, 3.28 and 4.22 s, and QEMU at its
best 4.56, 4.59 and 4.64: 1.40 times by medians, where 1.5 was wanted. At 500 Mbps it was 2.18 times. The
machine that chose between the options had other processors (Intel, against AMD), and its 2.4 to 2.7 s for
nearly the same code did not carry over. The uplink still dips after the first wave, and in the slow run it
was seldom more than half full. Whether that is the processors or the one disk was found out later.

## What the limit was

It was processor time, and most of all the first touch of memory. It was not the disk, on which no offer
waited for room. A drain costs the daemons 22 to 32 s, and starting 24 QEMUs 2 more, so a full uplink takes
13 cores where the guests leave 8. By `perf`, of 23 s in one run: `zstd` 7.0, first touch 5.4, the rest of
the kernel 3.0, hashing 1.8, copying 1.2, TLS 1.1, and our own code 3.3. First touch took 0.7 s if the memory
had lately been used, and 8.5 if the virtual machine's host had taken it back. The destinations' loops were
running or waiting for a core about 70% of the time, and no function of ours had over 4% of them.

So there was no one cost to remove. But processors and uplink were each idle in turn, for these reasons:

| cause | seen as | now |
|---|---|---|
| Every move began at address 0, where like guests have the same pages. The first six faulted in and copied six times what crossed once | the uplink under half full for the first 0.3 to 1.1 s | each move begins at a place given by its id, and goes round |
| `MADV_POPULATE_WRITE` holds the lock of the whole address space, at nice 5, while the kernel clears memory. Starting a thread needs that lock | a destination's sweep of 20 ms took 157 to 235, so a pause overran, and admission fell back to four moves | `fallocate`, and then plain faults |
| The pool woke one thread at a time, and that one could be waiting behind a guest | jobs waited 5.0 ms for a thread, and 1.0 to 1.4 with several called at once | another is called if the last has not come in 200 µs |
| No page went until the destination's QEMU was up | 100 to 150 ms from opening a move to its beginning, against 20 to 50 | pages are placed meanwhile |
| A move that waned while eight others did was counted until it ended | a dip before the third wave | it makes way when one of those ends |

The lock was inferred, and not traced: the slow sweeps went with that change. Freshly booted guests at 2 Gbps,
on a machine with other work and cold memory. "Other changes" are those made meanwhile for large guests.

| | cores | drain, s | median pause | longest pause |
|---|---|---|---|---|
| before, `aa9e436` | 32 | 2.62, 3.84 | 87, 97 ms | 187, 286 ms |
| other changes, and QEMU's start | 32 | 3.60, 3.29 | 67, 95 ms | 286 ms and an abort, 249 |
| all but the lock | 32 | 4.74, 4.35 | 93, 77 ms | 295 ms, 296 and an abort |
| all | 32 | 2.55, 2.39 | 92, 91 ms | 198, 140 ms |
| before | 28 | 3.76, 4.52, 4.96 | 101, 112, 93 ms | 243, 225, 296 ms |
| all | 28 | 3.09, 3.06 | 129, 128 ms | 201, 195 ms |

A third run with all of them hung, which showed [an older fault](qemu.md#a-save-that-hung). On 28 cores the
median pause is longer, since there is no longer a lull in which to pause.

Timed alternately by `bench/qemu/compare` on that machine, still with other work, Gangway took 2.68, 2.80 and
2.92 s with a p99 pause of 198 ms, and QEMU at its best 4.68, 4.71 and 5.97 with 261 ms: 1.68 times by medians.
One run at 500 Mbps took 7.65 s. `standard` took 36.2 and 36.1 s with a p99 pause of 61 and 62 ms and 364 and 388 s
of CPU, and without these changes 36.3 s, 128 ms and 373 s.

These were tried on guests drained to and fro, two runs of each. Runs of one setting differed by up to 0.5 s,
so small gains would have been missed. None was kept:

| option | result |
|---|---|
| workers at nice 0 | 2.98, 2.96 s against 2.84, 3.14. They got no more of the processors |
| 24 offers open in each move | 3.24, 3.30 s against 3.00 at best; each offer only took longer |
| four moves at a time, with 24 offers | 2.73 s, and 3.98 with an abort |
| claiming a page again at once, if this host had been granted it and it then changed | two in three small offers meet such a page, and ask every neighbour for it. That fell from 171 times to 12, but a small offer took 70 ms against 71 |

Draining to and fro found one more fault. The survey read 128 pages of each guest, and in one that had moved
before, half of those were holes that it filled with 2 MiB each. That took up to 424 ms against 20.

## `funnel` had another cause

Its 5.7 s of idle start were blamed on admission too. In fact a guest may be ordered only once its
destination's lead has heard of the drain. Whichever lead answered first got all eleven orders, and the
other rack got nothing until one of those ended. A guest whose rack has yet to answer now keeps its place
in the list, for the first two seconds.
At `7edeb8c`, in one run on an idle machine, the idle start was 0.08 s, and the drain 26.6 s or 1.06 times
its floor, from 32.3 s and 1.29.
