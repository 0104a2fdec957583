# The data path: workers beside one loop

**The problem.** On a link of 20 Gbps, Gangway was slower than `virsh migrate`. With [QEMU's stream gone](no-stream.md), `large-domain` took 12.4 to 14.4 s, and virsh 8.8 to 10.3.
The destination's one loop was the limit, at 3.1 µs for each page. zstd took 120 of the 205 s of CPU, while the uplink was idle for 65% of the time.

## The roofline

`large-domain` has 17.8 GB of pages that are not zero.

| limit | allows | which makes |
|---|---|---|
| the cap, with zero bytes dropped (11.8 GB) | 3.7 GB/s of pages | 4.8 s |
| the cap, under zstd (8.6 GB), with 27 cores for it | 5.2 GB/s | 3.4 s |
| the passes over the bytes, by a prototype: 1.8 s/GB at the destination, on the 14 cores of the default `--cpu` | about 8 GB/s | 2.2 s |
| one loop, at 3.1 µs a page | 1.3 GB/s | 13 s |
| memory that the hypervisor has not provided yet: 2.4 to 3.9 s/GB to touch, against 0.04 | | 4 s more, on 14 cores |

The start and the end of the drain come on top.

## The two designs

**Streams.** Each worker owns a slice of the guest and its own sockets, and takes a frame through every step. A prototype without failures, grants, tickets, deltas or bases took 2.4 s/GB, and scaled evenly.
It was not built into the daemon. Claims, fetches, grants, the keepers and the records of crossings all belong to the loop, so a stream would still visit the loop for each offer,
or each of those would need a second, threaded form. That is the code which handles failures, and which the independent checks have covered.

**Workers beside the loop** (built). The loop keeps the decisions, and hands out whatever costs time for each page or byte.
It is the smaller change, and all handling of failures stays as it was. Its price is a change of thread for each step. **It has not been shown to be the better design**: see what is left.

## The steps

CPU seconds of the two loops for a domain of 6.7 GB, on six cores of a busy machine, one run each. That machine's speed changed by a factor of 1.7 between runs,
so the last column gives the time of SHA-256 in the same run, which no step changed.

| step | destination | source | SHA-256 | memory |
|---|---|---|---|---|
| before | 6.2 | 4.2 | 2.2 | untouched |
| sockets and tables on workers | 4.4 | 3.1 | 2.2 | untouched |
| the same, with the new choice of codec | 2.6 | 1.8 | 2.2 | touched |
| one pull for each offer | 1.4, 1.8 | 1.0, 1.2 | 1.3, 1.5 | touched |

So the large pull gained little by itself, although it left 2,013 pulls of 6,551. Sockets and tables were not measured apart.

`large-domain` on an idle machine of 32 cores, one run each, after an earlier run had touched the memory:

| after | drain, s | all CPU, s | destination's loop, s | source's |
|---|---|---|---|---|
| sockets and tables on workers, and the choice of codec | 9.1 | 127 | 6.1 | 4.1 |
| large pulls, whole messages on the worker, and [sweeps behind the first pass](around-the-transfer.md) | 8.3 | 118 | 5.2 | 3.7 |
| one job to list a pull, claims at the own shards without a connection, and the scheduler | 7.5 | 117 | 5.0 | |

On untouched memory the same three took 15.0, 13.7 and 11.8 s. The destination then spends over 100 s in the kernel.

## Against `virsh migrate`

Commit 80b558e1, alternately, three runs each, after the machine's memory had been touched. virsh had `--settings` 1 16 1, 16 8 1, 16 4 1 and 32 2 1, of which only the third was tuned.

| | Gangway, s | virsh, s | times as fast | aim |
|---|---|---|---|---|
| `large-domain` | the figures were lost; 7.5 above | 8.7, 8.4, 8.8 | about 1.15 | 1.5 |
| `one-host` | 11.1, 11.5, 11.5 | 14.0, 13.0, 13.0 | 1.14 | 1.6 |
| `domains`, 20 Gbps | 10.2, 10.6, 11.2 | 9.5, 9.0, 9.0 | 0.85 | 1.3 |
| `tiny-160` | 7.6, 7.6, 7.8 | 5.7, 5.6, 5.6 | 0.73 | 0.8 |

**Every aim is missed.** So are those for the CPU (0.88 and 1.0 of virsh's, in the middle rows) and for the median pause (116 and 137 ms).
In those two rows 24 to 26 of the 32 cores are busy, and the uplink is under 90% full for the last 3 to 4 s.

Single runs of 4693909c on partly untouched memory: `crowded` 30.8 s, `fleet` 7.1 s, and `domains` at 2 Gbps 46.7 s. The first and the last are slower than release 0.2.0's 28.3 to 29.1, and 46.0.

## Smaller choices

- **Tables run at the loop's priority.** A pool thread that lost its core under a lock would hold up a paused guest. The CPU limit would also delay other hosts' claims.
- **Locks, and Abseil's tables.** A batch takes each of 16 locks once, and prefetches under it. A table without locks must be sized ahead, or stop everybody while it grows.
- **Reserve, then search.** The search takes time now. In the other order, a page could arrive between the two, and be pulled again.
- **A socket stays on the loop until it carries 64 KiB at once.** Small calls save two changes of thread. A close resets the socket from the loop, since its grants are released at once.
- **The codec.** A host that sends over 600 MB/s leaves zstd while the cap is idle, even with cores to spare. It sends 11.8 GB where virsh sends 9.3.

## Wrong guesses

- That the tables were most of the loop's time. They were a fifth. The profile is flat: waking, coroutines, the allocator and protobuf take 60%, at about 0.7 ms for each offer.
- That a profile of this machine ranks the costs. The first touch of memory took half of it, and made all else slower too. Memory has to be touched, and freed only as the drain goes on.

## What was left

[fewer-calls.md](fewer-calls.md) goes on from here.

CPU seconds of all daemons on the whole machine, one run each. Some of the memory was untouched.

| | `large-domain` | `domains` at 20 Gbps |
|---|---|---|
| loops | 8 | 27 |
| workers: TLS, TCP and tables | 28 | 47 |
| clearing new memory, for guests and the page cache | 15 | 41 |
| reading and writing guests | 13 | 19 |
| SHA-256 and tags | 10 | 15 |
| codecs | 7 | 22 |
| the rest | 16 | 28 |

- **The destination's loop is at 80%** at 3.6 GB/s, so one host cannot yet receive 6 GB/s. A third of that time is for each page, with `InFlightPages` as the largest part.
- **Messages** cost a rack of four hosts about 20 calls for each offer. By estimate, offers of 4,096 pages would halve that. They hold their claims for longer, and were not tried.
- **The page cache** takes 0.66 bytes of new memory for each byte of pulled pages. In `large-domain` it writes 7.7 GB to disk, which nobody reads. A paused guest's own memory could stand in for it, in a drain of one guest.
- **The window** of one move is 32 offers, or 128 MiB. By estimate that allows 5 to 6 GB/s.
- Staged pages and the images of emulated guests are still looked up on the loop.
