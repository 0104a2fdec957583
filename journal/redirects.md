# No destination sets the pace

**The problem.** A plan bound each guest to a host for good. With one poor link and one poor disk among 14 destinations, a drain
of 87 s had not ended after 360. Hosts that are merely unequal did the same harm more quietly. A traced run of `true-size` took 88.5 s. Its
uplink was full for 77 s, and then two moves to one host ran on alone. That host's link lost packets and carried 80 MB/s, where the others carried 200.
Its moves had the highest priority, and took all that it could carry from the first second. So no rule of admission could have helped.

## The choices

| | |
|---|---|
| **choosing late** | A guest's host may change until its move starts. Nothing is wasted |
| **redirecting** | An open move goes on to another host of the rack, which fetches what has crossed so far |

Both were built. In `b2a3326a`, `bench/variants/choose-late-only.patch` and `redirect-only.patch` each take the other out. The runs are of about `253111c`. Each run of
`slow-hosts` had a machine of 8 cores to itself. That is barely enough for the lab, so the times are noisy.

| | drain, s | redirects |
|---|---|---|
| without the faults | 37.5, 40.6, 41.7 | 0 |
| choosing late alone | 66.4, 111.4, and one that was stopped unfinished | |
| redirecting alone | 43.4, 44.2, 45.1 | 9 to 18 |
| **both** | 41.0, 41.7, 45.3, 45.3, 53.8 | 3 to 8 |

**Choosing late alone loses**, because a host shows that it is slow only once it has moves, and those then stay. With guests of the real size it
has nothing to choose: 19 to 24 of the 24 moves of `true-size` start in the first two seconds. It is kept, since it halves the redirects
for a few lines. It did not shorten the drain measurably.

## How a move is redirected

| option | why not |
|---|---|
| change the destination of the open move | A move's id is its new instance's id, and a libvirt destination is prepared for one migration. Every rule about a handover would need a second look |
| abort, and let the drain retry | An abort would hide among redirects, or the reverse. The group's place and the room could be lost in between |
| **one transaction ends the attempt and opens its successor** | Chosen. The rules for a handover are unchanged, and an audit can demand the successor |

The source first waits for the pages that it has sent. It does not wait for its open offers, since those wait for whatever is slow.
If the ledger then refuses the successor, because the drain was paused or the coordinator replaced, the move is aborted.

The exploration redirects at every step, even after the root has been sent, with one crash: 1.2 million states. Three hosts that
all crash and reconcile did not finish in five minutes. In the simulator about three seeds in ten redirect a move.

## When to redirect

A host that its rack has found slow loses every guest that fits elsewhere. For the rest, the sign is **how long a move waits for grants**. In the traced run, the
late host's moves waited for 20 to 55% of the time, and the others' for over 90%. Their rates alone show nothing, since the uplink serves small moves last.

Three wrong guesses, each found on separate machines:

1. **That two seconds are enough to judge a host.** A host is also held back by its mirror, a holder or its leader, which are replaced
   within seconds. Drains with no slow host had up to nine redirects. With six seconds they had none in six runs.
2. **That a host is as fast as it claims.** Guests piled up on whichever host had not been measured. It now counts as no faster than the best that any host has shown.
3. **That a redirect costs only the new host's time.** A guest of 16 GiB left a late host with 54% done. The new host got those pages from the old one's
   vault no faster than they had first arrived, so it seemed late too, and the move left again. That drain was stopped after 142 s, with 53% of that guest still to go.
   Now the old host's time counts, and a move is redirected for lateness only once.

## A slow source

In these runs of the lab, one of four sources had a link of 20 Mbps or 0.05 cores, and each had 32 guests. The figure is when the other 96 had moved, in seconds.

| | slow link | slow cores |
|---|---|---|
| **as chosen** | 31.5, 32.2, 39.8 | 30.9, 39.7, over 50 |
| with no limit on one host's share of the orders | over 50 three times: 71 to 76 had moved | over 50 three times: 65 to 69 had moved |
| with a window that ignores slow pulls | 34.6, 40.5, 42.2 | 29.5, 39.8, and 95 by 39.9 |

The slow host's orders could not start, filled the rack's list, and kept all others from the leader. The narrower window shows little here. It is kept for slow destinations, which
otherwise hold the claims of 32 offers: `slow-hosts` had aborts in 6 of 8 runs without it, and in 3 of 17 with it. Those three also had the first two wrong guesses.
Most of the aborts were of a host with 0.05 cores that fell silent for 2 s, and pages then crossed again in five runs. One run without it also ran out of memory.

## What admission still needs

Each rule that might only have coped with slow hosts was taken out in [the model](admission.md#a-model), whose hosts are all alike.

| without | result | kept |
|---|---|---|
| the margin of 3 for a critical start | `terabyte` 1.21 against 1.11, with moves as slow as in a rack of 32 hosts | yes |
| the start of critical moves | `mixed-sizes` 1.57 against 1.24 | yes |
| the backlog of a move's hosts, in its priority | No difference in the model. On separate machines `mixed-sizes` ended with five small moves on one host, and took 82 to 84 s | yes, on weak evidence |

So **no rule was taken out**. They cope with hosts that are finite, and not with hosts that are slow. [Two were taken out later](heavy-writers.md#each-rule-of-admission-taken-out-again).

## A poor plan looks like a slow host

Two runs of `mixed-sizes` took 87 and 89 s with the busier uplink full throughout. Their plans sent one source's Windows guests to both racks. The search charged every
source a fixed share of all bytes, so that source seemed to pay only half of the second copy. Each source is now charged for its own. The plans went from 76, 84 and 86 s to
77 s in five of six, and 80 s in the other. In the model `mixed-sizes` went from 1.26 to 1.23 times its floor. No small unit test shows the difference.

## On 25 separate machines

The nine runs of the final design are in [the benchmarks](figures-of-0.1.0.md#with-unequal-and-slow-hosts). These are all the earlier ones. Each row of `true-size` had new machines. All audits of finished runs passed, with no resend and no aborted move.

| scenario | code | drain, s | over the floor | pause p50, worst, ms | worst slowdown | forecast half way | redirects |
|---|---|---|---|---|---|---|---|
| `true-size` | `bc75d3f` | 88.5 | 1.31 | 38, 104 | 6% | -11% | |
| | before `5ff263a` | 74.5 | 1.10 | 26, 78 | 0 | +2% | 1 |
| | about `5ff263a` | 75.0 | 1.11 | 43, 145 | 5% | +2% | 0 |
| | about `253111c` (a) | **99.4** | **1.47** | 45, 130 | 50% | -23% | 1 |
| `mixed-sizes` | before `5ff263a` | 76.0 | 1.09 | 33, 123 | 0 | 0 | 4 |
| | about `5ff263a`, a poor plan | 87.5 | 1.25 | 45, 248 | 6% | +2% | 0 |
| | about `253111c` (a) | 82.4 | 1.18 | 56, 146 | 17% | -3% | 0 |
| | `253111c`, the third wrong guess | **over 142** | | | | | 7 |
| the same, with a link of 300 Mbps and a disk of 30 MiB/s | about `5ff263a`, a poor plan | 89.2 | 1.28 | 43, 121 | 11% | +4% | 10 |
| | about `253111c` (a) | 84.0 | 1.20 | 67, 210 | 40% | -7% | 3 |

(a) Without the hosts' backlog in the priority, and while the survey took heavy writers for light ones, which has been mended since.

## Still open

- **A late host in a full rack still sets the pace.** In the run of 99.4 s one move crawled from 45 s on, and its rack had no room for it. It
  seems to have waited for a neighbour's pages, on a host that lost much time to its hypervisor. Two guests cannot change places.
- **Fetching from a vault is slow**, about 100 MB/s of memory in the one case that was seen. We do not know whether the host or the path is to blame.
  Asking the old host's mirror too, or keeping the old instance until its successor has caught up, might let late redirects pay.
- **No run shows that redirecting cures unequal hosts.** The final runs of `true-size` had no late host, and made no redirect.
- Two of the six final plans of `mixed-sizes` were still poor, at 82 and 83 s against 78. The one that was examined split the Windows guests again.
- The disk of 30 MiB/s was reported as "cores, for a while" in two runs of three. Those drains were no slower.
- A move is never redirected with `--dedup host` or `off`, since its pages would cross again.
