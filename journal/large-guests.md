# Pausing 8 GiB within 300 ms while others write 500 MB/s

The rehearsals and turns described here are gone: see [short-pause.md](short-pause.md).

**The problem.** At `d6208a0` `deep` did not drain in 80 s on an idle machine, in three runs of three. Cold
pages were across after 20 to 29 s. Then pauses overran, and each abort cost another pass of 16 s or more.
Figures below are single runs on 32 Intel cores unless they say otherwise, made to choose between options;
the claimed ones are in [docs/benchmarks.md](../docs/benchmarks.md).

**The wall.** In the lab both ends of a move share one memory bus. Merely reading 8 GiB took 81 ms on all
32 cores, and tagging it 97 to 107. So two sweeps take about 200 ms of the 300 with nothing else running,
and two pauses at once can never fit. On separate hosts each end would have its own bus.

| tried for the sweep | result |
|---|---|
| huge pages at the destination (`MADV_COLLAPSE`) | no faster, and first touch 1.7 to 4 times dearer |
| prefetching the next page | slower on 16 threads |
| prefetching eight pages side by side | 36% less time on one core, 4% on 32; kept |
| slices that queue again on their own thread, without a trip through the loop | kept; not measured alone |

## Rounds

A heavy writer dirties 122,000 pages a second, and rounds moved 80,000 to 200,000.

- **Deltas were stored whole**, on two disks: by arithmetic 560 MB/s for each such guest, on a disk of
  1.1 GB/s. They are now stored as patches on their earlier location, at about a fifth of the size. An image
  became a chain, which is why it had been put off. Reading from the end of the log to its start, with a
  mask of the blocks still missing, still reads each frame about once.
- **A scan of 8 GiB took 55 ms between rounds**, in which the guest wrote 6,000 more pages. It now runs on
  a thread for each GiB, and the gap is 10 to 15 ms. The first version let two scans overlap. One then
  missed what the other had taken, and a pause that expected 5,500 pages met 21,900.
- **Waking threads was a third of the destination's loop.** A page that a guest changes and changes back is
  read from the vault, and each such page was making five hand-offs of its own. They now go in one batch, and
  the pool wakes one thread at a time, which wakes the next. Time in `futex` fell from 63 s to 7 s, though
  the first run had three retries in it and the second none.

## When to pause

| design | drain | aborted pauses | worst slowdown |
|---|---|---|---|
| pause as soon as the rest fits | 33 s and 63 s | 0 and 4 | 6%, 15% |
| rehearse 1/16 of the sweeps first; abort on an overrun | 34 s and 91 s | 0 and 3 | 4%, 7% |
| the same, but call the pause off and keep the move | 37 s | 6 | 9% |
| two good rehearsals in a row; on an idle EPYC machine | 31, 45 and 35 s | 0, 1 and 0 | 56%, 81%, 41% |
| time only the middle of a rehearsal; slow a guest only after a good one | 40 s | 0 | 3% |
| the same, on another idle EPYC machine | 87, 58 and 55 s | 8, 7 and 2 | 41%, 24%, 5% |
| trust a rehearsal less, and rest after an overrun; on a third | 51 s, and twice not in 70 | 3, 6 and 4 | 40%, 29%, 35% |
| the same without reading ahead, alternately | 66 s, and twice not in 70 | 5, 8 and 4 | 45%, 79%, 56% |

The one good run above was chosen on, and did not carry over. [What was wrong](#why-it-still-failed) came out later.

A token for pauses, held by the rack's lead, was the obvious way to take turns. It was not built: on real
hosts it would serialise pauses that have nothing to do with each other, and it knows nothing of other
causes. A rehearsal senses any of them, as Ethernet senses a carrier.

**Wrong guesses.** The first rehearsal was timed from start to end and multiplied by 16, and so was the
slowest thread's wake-up: it said 300 to 500 ms where the sweeps took 200. Guests then waited ten seconds for
a calm that they already had, slowed all the while. And an overrun at first always asked for a smaller last
round, even when the sweep had been late, which once slowed a guest by 95% for nothing.

**Calling off** had been rejected because it would hide overruns from the count of aborts. It does not: the
lab counts every pause from which a guest resumes at its source, and the report lists them. It is kept for
moves of over 3 s only, since a short one is as quickly tried again from the start, perhaps elsewhere.

## Why it still failed

The memory bus had been blamed. A log from a machine with other work on it showed something else.

**Rehearsals were crowding out what they waited for.** Each reads 1.4 GB at high priority, and two to four waiting
guests made about seven a second each. They spoiled each other's, and halved the heavy writers' rounds, which were the
noise that they were waiting out. Now a failed rehearsal is followed by a random rest of 150 to 1,050 ms.
An idle machine counted 162 to 402 rehearsals in a drain before, and 45 to 58 after.

| also found | how | change | effect |
|---|---|---|---|
| a third as much was read from disk as was written | counting frames read: most were of a *mirrored* log, 0.7 MB for one page or a dozen | ask the holder, who has it in memory; read the mirror only if that fails | 12.5 to 15.7 GB read, the audit's included, fell to 2.5 to 5.8 |
| the destination's loop was 88% busy, half of it on messages | a profile of one guest's rounds | offers of up to 1,024 pages, got in parts of a frame each | rounds of 150,000 pages a second became 250,000 |
| a pause was called off at 217 ms | a sync that had waited behind a round was taken for the time to commit | use the quicker of the last two | |
| the last pages took as long as the sweeps | they queued with the sweeps' slices | sweeps have their own threads, a little lower in priority | not shown alone; on a full bus they are still 2 to 3 times slower than in a round |

On an idle EPYC machine, alternately, `aa9e436` then took 80 and 67 s and once did not finish in 90, with 2 to 12 aborted
pauses and 18 to 58% slowdown. `68f7f6b` took 56, 42 and 64 s, with one each and 4 to 11%. Cold pages were across after 32
to 42 s, so up to 22 s still went on two heavy writers that shared a disk and both failed to catch up.

**Heavy writers take turns.** One at a time in a rack makes its rounds, and the others send nothing meanwhile. On
the Intel machine the time after the cold pages fell from 4 to 9 s to 3.2 s, with no slowing. Starting the second's
whole move later was rejected on paper: its cold pages would take the disk from the first's rounds.

On EPYC machines that ended the aborts and nearly all slowing, in five runs of six, but the drains still took 44 to 55 s.
There each heavy writer's turn lasts 6 to 14 s with most processors idle, which is the next thing to look at.

**Wrong guesses.** Passing over holes page by page would save nothing in the lab, whose memory is in huge pages; that
was found before it was built. Keeping the older loan of a page, on the theory that it is the colder, made no difference
that could be seen; it is kept since it does less. And several runs were spoiled by compilers at nice 19: Linux weighs
sessions against each other before it looks at nice values.

## Memory

The largest daemon had 620 to 680 MiB, against an aim of 420. A hash table with 32 bytes a slot, half empty,
listed its own log, another its mirror's, and the names of both were kept again for the count of resends. Now
each frame has one dense list of names, and the tables hold four bytes that point into it: 460 to 474 MiB.
About 275 of those are tables, of which 96 are the guest's digests and tags. The rest is pages in flight.
