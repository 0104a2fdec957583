# One move that fills its hosts

**The problem.** On separate machines of 8 cores a move sent 20 to 85 MB/s, where its two hosts could carry
about 210. The way of a page was also spread over `move/` and `dedup/`, with two callbacks upwards. It is now
`src/transfer/`, which knows no guest. Figures here are single runs unless they say otherwise, made to choose
between options. CPU is in seconds for each GB of guest memory.

## What held a move back

| cause | how it showed | change |
|---|---|---|
| The window shrank to 2,048 pages whenever an answer took over 100 ms | by arithmetic: 3 MB in 100 to 150 ms is the rate that was seen | the window follows the queue at the source |
| One TCP connection, which asked for one grant at a time | between two machines one stream carried 109 MB/s, and four 206 | lanes |
| `fallocate` holds the file's lock while the kernel clears memory | a destination spent more time spinning on that lock than clearing | a plain touch, unless space is short |
| Threads that fault memory in filled the pool that decodes pages | 94% CPU and 55% of the cap for the first 6 to 8 s | they have three cores in eight, in a pool of their own |

Afterwards a move on those machines carried 150 to 200 MB/s. The rounds of a guest that writes 500 MB/s ran at
105,000 to 230,000 pages a second, and it was not throttled. On one idle machine `giant` took 1.08 times its
floor. An earlier run took 1.51 times, and we do not know which change made the difference, or whether the disk did.

## The window

| signal | verdict |
|---|---|
| The time to an answer, as before | It cannot tell a queue from a long path or a busy scheduler |
| Twice the best rate times the least delay, as in BBR | Not built. An offer whose pages are all on the host is answered at once, so the least delay says nothing |
| Bytes waiting at the source, against 10 ms of the cap | Built, and filled 98% of a cap of 1.56 Gbps. But by arithmetic 64 moves at 25 Gbps would queue 640 ms, which is more than a paused guest's head start |
| **The age of the oldest message at the source, against 40 ms** | Chosen. The queue is the same for any cap and any number of moves |

The destination also says when an offer had to wait for its vault. Otherwise a slow disk or mirror would
hold 32 offers back and release them together, past the room that is kept for a paused guest.

## Lanes

| design | verdict |
|---|---|
| Stripe one ordered stream over several sockets | Not built. One lost packet would stop them all |
| Let each user (move, mirror, fetch) open and authorize more connections | Not built. Three protocols would change |
| **A busy connection gets lanes, and handlers see only the first connection** | Chosen. Callers that need no order ask for `bulk_lane()` |

**The first version was worse than it looked.** `busy-hosts` on separate machines then had 14 streams into one host. They
overflowed its queue: 6 to 20% of the bytes were sent twice, pauses took 140 to 310 ms, and a move was aborted, probably
because one lane sat in TCP's back-off for the 2 s of the failure timeout. Plain TCP from three machines into one, with
BBR, showed why (cubic was much the same):

| streams from each | bytes in flight on each | MB/s | a small message: median, 90th percentile, ms | packets sent again in 5 s |
|---|---|---|---|---|
| 1 | unlimited | 435 | 2 to 10, 5 to 13 | 82 |
| 4 | unlimited | 710 | 15 to 20, 25 to 234 | 2,269 |
| 4 | **512 KiB** | 652 | 5 to 8, 7 to 11 | 6 |
| 4 | 256 KiB | 427 | 4 to 8, 9 to 11 | 7 |

With that limit the same drain went from 60.7 s to 46.1 s, and its worst pause from 308 ms to 124. A peer now counts as
alive while it is heard on any lane. Holding other moves back during a pause was considered and not built: what has
already been pulled keeps coming, and one guest's pause would cost the others time.

A connection gets two more lanes for each 100 MB/s, up to eight. The evidence for eight over four is weak: one guest at
3 Gbps took 1.12 times its floor in both runs with eight, and 1.12 and 1.28 with four, on a machine with other work.

**The cap.** Each lane is paced, by the move's one pacer. A lane that had delivered no *whole* grant for 100 ms used to be
charged again for all its grants, as if they were about to be sent again. On `true-size` that wasted about 2% of the cap. Now
any acknowledged byte counts as progress, and a connection asks for at most 1 MB at a time. The gain was not measured alone.

## Urgent pages

A host's claims go in rounds, two at a time, and a round waits for the slowest server of the rack. A paused guest's claim used to
queue behind those rounds, and then travel in one. It now goes alone and at once, and its fetches have a queue of their own. This was
found by reading, after the last pages of `terabyte` had taken 40 ms at the median. Its effect there has not been measured.

**A lost packet.** In a later run of `busy-hosts` on separate machines, two moves were aborted. Each had sent its root after about 70 ms,
and then heard nothing for over 200, which is TCP's shortest timeout. That cause is inferred, and no packet was traced. Connections now ask
for a timeout of 50 ms, unless they carry pages under the cap. The next run had no abort, and pauses of 46 to 71 ms.

Those two runs took 66 and 59 s, against the 46 s above. Two of the four hosts were losing 7 to 13% of their time to their hypervisor, and
much other code had changed too. **We have not found out which it was.**

## CPU

The aim of 8 s for each GB is **missed**. On idle machines with AVX2 only, `standard` took 12.6 before and 11.2 after, though
it now also encrypts the vault and checks each paused copy after its handover. A sampled profile has zstd at 28%, the
kernel at 24% (7 of them clearing new memory), tags at 13%, SHA-256 at 10%, copying at 5% and TLS at 5%. The event loops
take a quarter in all, mostly in waking up, and no function of ours has more than about 1%.

| tried | result |
|---|---|
| SHA instructions in two lanes, on processors without AVX-512 | SHA-256 fell from 15% of the profile to 10%. Kept. With AVX-512 the library's own choice is twice as fast |
| Decode, hash, place and frame a pull in one job; look each name up once | kept; not measured alone |
| Do not tag a written page before hashing it; do not tag zeros | with the rest, tags stayed at 13%: the short pause added a pass |
| Write frames 2 MiB at a time, and mirror short frames together | kept; not measured alone |
| Wake a reader only when most of a large message is there (`SO_RCVLOWAT`) | kept; not measured alone |
| Non-temporal stores into the guest; prefetching the next page | 0.04 and 0.01 s for each GB in a small benchmark. Not kept |
| Grants of 10 ms instead of 3 | Not built. By estimate 4% less CPU, for 0.8% more drain time |
| Trust a resident guest's digest instead of hashing its page again | Not built. Promise 1 says that bytes are hashed where they land |

**A rack of 32 hosts.** The same 30 guests cost 10.1 s for each GB into 4 hosts, and 14.6 to 16.2 into 32. Part of that is inherent: a
shared page is mostly on another host, so it is compressed, sent and stored again. The rest was messages, 143,000 against
52,000, since each offer is claimed at every host. Offers of up to 4,096 pages into wide racks were built and **not kept**.
Timed alternately on an idle machine, three runs each, the medians went from 15.0 to 13.9 s for each GB, and from 1.14 to
1.11 times the floor, with ranges that overlap. But on a machine overloaded five times they took 25 s against 16. And by arithmetic 128
moves, each with its least window of two offers, would hold their claims for half a second, for which a paused guest might wait.
Fewer index servers would save more messages, but each would need gigabytes in a full rack.

## A daemon that blamed its neighbours

In one run of the test of a hostile host, the victim disconnected every honest host for four seconds. The first guess was the lanes' buffers,
but at 80 Mbps there are no lanes. The attacker's calls were still waiting in their handlers, for twice the failure timeout, after its connections
had been closed. Only open connections were weighed, so the blame fell on whoever spoke next. Closed ones now count too. The daemon also asked
glibc to give freed memory back, although it allocates with jemalloc.

## Still open

- A second attempt at a heavy writer decompresses a whole frame for each scattered page. In one run of `deep` with four such attempts, zstd took 508 s.
- A destination holds about 3% of an arriving guest's memory in tables, and `busy-hosts` peaked at 640 MiB. The aim is 256 MiB and 2%.
- The shards of a log's index all double at about the same moment, on the loop.

## Smaller rules of a transfer

- Among clones, a source offers a run of pages that both ends have seen before by its first fingerprint alone (`page/fingerprint_predictor.h`).
- A destination checks a page's bases first. If one is missing or wrong, it pulls the page again without bases.
- Each end confirms its move with the ledger every few seconds, in case nobody tells it of an abort.
