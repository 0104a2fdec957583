# From the baseline towards the floor

Figures here are single runs, made to choose between options. Those that are claimed are in
[docs/benchmarks.md](../docs/benchmarks.md). Unless it says otherwise, the machine had 8 cores and ran
nothing else, and the scenario was a quarter-size `standard`: 18 guests, one rack into one, floor 10.3 s.

| change | drain over the floor | core bytes over the floor's | largest daemon |
|---|---|---|---|
| baseline | 1.129 | 1.041 | 134 MiB |
| 5-byte matches, admission by trial, bulk work at low priority | 1.075 | 1.019 | 122 MiB |
| one thread to fault in a small guest, jemalloc | 1.044 | 1.019 | 123 MiB |

## Compression

The baseline's pages took 0.9% more bytes each than the floor's, although both were "zstd -1" and ours
had the larger batches. The guess was that batches were too ragged. In fact level 1 is a different
setting above 256 KiB: it then ignores matches under 7 bytes. Sizes against level 1 in batches of
256 KiB, and one core's speed:

| batches of 448 KiB | emulated pages | a real library | MB/s |
|---|---|---|---|
| level 1 | 1.020 | 1.025 | 342 |
| level 1, matches of 6, 2^14 slots | 1.000 | 0.993 | 323 |
| level 1, matches of 5, 2^13 slots | 0.996 | 0.994 | 334 |
| level 1, matches of 5, 2^15 slots | 0.997 | 0.954 | 286 |
| level 1, matches of 4, 2^15 slots | 1.039 | 0.948 | 262 |
| level 3 | 0.994 | 0.925 | 187 |
| level 5 | 0.983 | 0.893 | 125 |

Matches of 5 with 2^14 slots were chosen. zstd is already 40 to 50% of the daemons' CPU, and level 3
would nearly double that to save 0.2% here and 3 to 6% on real memory. So the level does not adapt to
spare CPU: CPU may not get worse to buy time. Pages that do not shrink are sent as they are.

## How many moves at once

The baseline added a move whenever the uplink had room. At the start of a drain it has room because
the first moves are still faulting in memory, so it ran up to 24, which slowed that further: 0.9 s
lost. On an overloaded machine it ran 12 moves at 2% of the cap, with 36 to 50 aborts. Now more moves
are a trial that is undone unless the uplink fills, an overrun pause cuts the number by a third, and no
more than two go from one rack to one host, because moves gather on the slowest host: on 27 machines
the last seven were all bound for one.

## A heavy writer

One guest of 2 GiB writing 500 MB/s. The destination's event loop was the limit, at 4.3 s of CPU in a
drain of 5.9 s, three fifths of it TLS and the kernel's copying. Lending a busy stream to a pool thread
for each large piece brought the loop to 1.7 and 2.0 s, the drain to 4.5 and 4.8 s, and the pause from
216 ms to 143 and 195. Several loops would do it too, at the price of locks around all state.

A second attempt at such a guest took 25 to 30 s, longer than the first, although everything was in the
vault. A frame of a later round holds pages from all over the guest, and each was being decompressed
again for every offer: 180 s of zstd in one run. The last 96 frames are now kept.

glibc's allocator was a sixth of the loop's time. jemalloc also took a source daemon from 122 to 55 MiB,
and the largest daemon of `nothing-shared` from 330 to 154 MiB.

## What the pause waits for

On 27 machines of 2 cores each, where CPU and not the cap is the limit (floor 18.6 s):

| version | drain | aborts | worst slowdown | p99 pause |
|---|---|---|---|---|
| pause as soon as few pages are left | 34.3 s | 16 | 36% | 281 ms |
| wait until a small round and a sync are quick; offers bounded by a 40 ms answer time | 38.5 s, 30.6 s | 0, 2 | 0 | 156, 279 ms |

Rounds of nine pages were taking 400 ms because the destination was busy. The first version read that
as a guest that would not converge, and slowed it for nothing.

**A step too far.** Bounding offers by their answer time, down to two, together with workers at nice 8,
made `deep` crawl at 1% of its cap on a machine with other work: there the delay is the scheduler's, and
fewer offers only mean less done in each turn. The bound now stops at eight offers and 100 ms, and the
workers run at nice 3.

## Where the rest of the CPU goes

`standard`, sampled on 32 Intel cores, 305 s in all against an aim of 258: zstd 97, SHA-256 24, tags 20,
TLS 21, the kernel's sockets 22, copying 16, first touch of memory 15, and about 65 in the event loops,
their allocations and wake-ups. Each offer of 256 pages costs some 35 messages: grants from two leads,
claims at every server, the mirror. Offers are now up to four times as long, which needed no new format of frame
after all. Timed alternately, with the other changes up to `68f7f6b`, 10.5 to 11.7 s for each GB became 9.8 to 10.8.

On memory made of real files (`real-files`, single runs):

| | drain over the floor | CPU s for each GB |
|---|---|---|
| level 1, as shipped | 1.041 | 13.8 |
| [level 3](../bench/variants/level-3.patch) | 0.997 | 14.4 |

Alone on a core, level 3 made those pages 4% smaller at 150 MB/s against 227, and 2^16 slots at level 1
made them 1.4% smaller at 199. Every step is time bought with CPU, so none was taken.

## Offers among clones

The guess was that `clones` (1.39 times its floor) lost its time to the headers of short offers, so their
length now follows what their pages lately cost. Core bytes fell by 1.4% and CPU by 9%, and the time not at
all: the names themselves are 7 bytes for each of two million pages. They are that long because their
length is chosen before anybody knows that only 60,000 pages are distinct.

Longer grants and offers (`bench/variants/longer-grants.patch` at `f0f4536`) on thin caps took `clones` from 1.381 to 1.359, and its
median pause from 11 to 14 ms, in one run each. Pauses may not pay for time, so that was left out.

## `deep` on one machine

On an idle 32-core machine `deep` had not drained after 90 s at 78e8a1c. Quiet guests with a dozen pages
left were aborted, because their sweeps of 8 GiB shared the processors with the two heavy writers'
rounds, which ran at the same priority. Now only a paused guest's work is urgent.

A second attempt takes its pages from the vault and sends nothing, so a trial of more moves found the
uplink no emptier than before and counted that as help. The number of moves was back up within seconds
of each overrun. Now a trial must do better, and none begins until some move has ended without one.
The story goes on in [large-guests.md](large-guests.md).

## The pause that is sometimes half a second

About every other run of `standard` on an idle machine had a few pauses of 300 to 900 ms. The first probe looked for moments
when the disk completed nothing, or the machine stood still, and found none. The second synced one byte every 50 ms, and
was slow whenever the pauses were: the disk goes on writing, but takes 100 to 400 ms over a flush. No design was tried
against it. A move already waits for a quick sync before it pauses, and after the root it may not give up alone.
