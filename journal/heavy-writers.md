# Heavy writers on machines that are not alike

**Problem.** At `4af6e4f`, `mixed-sizes` took 93, 119 and over 125 s on 25 separate machines, and slowed a guest by up to 63%. On other machines it had taken 77 to 85 s.
Its floor is 69.8 s. The aims are 1.25 times that, a slowdown of 20% for its two heavy writers and 5% for the rest, and pauses of 60 ms at the median and 200 ms at worst.
Four causes were found and mended. **The aims are still not met in every run.**

## The writers took turns

A guest that writes 500 MB/s is limited by its hosts, and not by the cap. With the uplink nearly free, its move took 18 s on good machines and up to 45 s on poor ones.
Admission let in one such guest at a time, so the second often began when everything else was done.

The rule is right where the cap is the limit. Without it, `writers` slowed a guest by 48, 23 and 36%, against 9, 6 and 4% with it, run alternately on a busy machine.
So the rule stays, and a *critical* move is exempt, as it is from the limit on moves. The price, which we did not measure: many large writers now start together, and may all be throttled.

## A throttle waited for latency

With both writers at once, into only five hosts, each was held at 99% for five seconds. On a busy destination even a round of 300 pages took 80 to 190 ms.
The move took that for a reason to throttle harder, and then rested to wait for the host, with the throttle still on.

We played the policy against rounds with a random delay of about 90 ms, at 120,000 pages a second. Each row is 1,500 moves of that model. The median pause was 88 to 98 ms in all.

| a throttled guest | slowdown, median | moves over 20% |
|---|---|---|
| writes a third of what is sent, as before | 24% | 76% |
| writes a sixth | 20% | 52% |
| writes a twelfth, and its move does not rest | 18% | 31% |
| **the same, and it is paused after the first round that fits** | **14%** | **10%** |
| the same, but the throttle waits for a good round to begin | 13% | 8% |

The fourth row was chosen. Rounds of several seconds are still throttled to a third, or the guest would all but stand still for that long.

Two smaller faults showed in the runs below. A move paused on the strength of one long round, and its 1,100 final pages then took 220 ms; now it first times a short round.
And three light guests were slowed by 8 to 18% for a burst that came while their moves waited for a host; now such a move sits the burst out.

## A guess hid poor plans

Two of the three plans at `4af6e4f` were 6 to 8 s too long, as they sent shared pages to both racks. A plan's score was the longer of the uplinks' time and a guess at the hosts'.
The guess was 74 s for every plan, so plans whose busiest source needed 66 s and 72 s scored almost alike. Now that source's time counts for half in any case.

| in `bench/drain_model`, 24 seeds | over the floor | plans that took 80 s or more |
|---|---|---|
| as it was | 1.213 | 10 |
| **the busiest source counts for half** | **1.175** | **0** |
| the busiest uplink in either direction counts for half | 1.199 | not counted |
| the best of three searches, for three times the planning | 1.171 | 0 |

`true-size`, `terabyte` and ten other scenarios did not get worse there. All nine plans of the runs below were of 76 to 79 s.

## A host's fifth guest started last

A host could run four first passes, a rule that kept a slow host from taking all of a rack's moves. Moves that share an uplink end at about the same time, so in
the first run below a fifth guest began at 74 s and ended the drain. The rule is gone. The bound of eight moves for each host stays.

## Each rule of admission, taken out again

In the model, with links of 210 MB/s and moves as slow as in a rack of 32 hosts. The figures are times over the floor, of eight seeds, and two for `terabyte`.

| without | `mixed-sizes` | `true-size` | `terabyte` | |
|---|---|---|---|---|
| nothing | 1.22 | 1.18 | 1.11 | |
| the backlog of a move's hosts, in its priority | 1.20 | 1.15 | 1.10 | **removed** |
| the limits on a host's moves | 1.22 | 1.18 | 1.11 | **one of two removed**; the other bounds memory |
| the preference for idle hosts | 1.22 | 1.18 | 1.11 | kept: `standard` takes 1.067, against 1.058 |
| the margin of a critical start | 1.22 | 1.18 | 1.20 | kept |
| the start of critical moves | 1.22 | 1.18 | 1.20 | kept |
| more moves for a higher cap | 1.22 | 1.18 | 1.25 | kept |
| a fast writer's priority | 1.27 | 1.30 | 1.34 | kept |

The model's hosts are all alike, and it has no redirects. The simulator, which draws slow hosts, passed 1,400 seeds without the two rules. `slow-hosts` was not timed again.
**The runs below vary too much to show that the removals cost nothing.**

## On 25 separate machines

These are all the runs. *Slow* means one destination's link at 300 Mbps and another's disk at 30 MiB/s. In all runs but one, the worst host lost 17 to 37% of its time to the hypervisor.
No run had an abort or a resend. All audits passed, but for set B's, where the logs of four hosts were lost and the pauses are Gangway's own figures.

| set | changes up to | scenario | drain, s | over the floor | pause p50, worst, ms | slowdown: writers, others | forecast half way |
|---|---|---|---|---|---|---|---|
| A | `fdb86e3` | `mixed-sizes` | 86.0 | 1.23 | 60, **231** | 14%, 0 | -9% |
| B | `d115976` | `mixed-sizes` | 85.9 | 1.23 | 51, **279** | 11%, 0 | -7% |
| | | slow | 79.9 | 1.15 | 49, 122 | 20%, 0 | -4% |
| C | `151e1bf` | `mixed-sizes` | 86.8 | 1.24 | 47, **279** | 12%, **8%** | -9% |
| | | slow | 80.1 | 1.15 | 74, 170 | 19%, 0 | -2% |
| | | slow | **102.9** | 1.47 | 71, 225 | 20%, **18%** | **-16%** |
| | | `mixed-sizes` | 80.7 | 1.16 | 50, 153 | **32%**, 0 | +4% |
| D, new | `adc4bdc` | `true-size` | 88.5 | **1.31** | 53, 94 | **43%**, 0 | **-18%** |
| | | `mixed-sizes` | 92.0 | **1.32** | 49, 104 | **34%**, 0 | -9% |
| | none: `2fef98a` | `true-size` | 79.9 | **1.18** | 56, 107 | 8%, 0 | 0 |
| | `adc4bdc` | slow | 96.8 | 1.39 | 66, 146 | **48%**, 0 | **-19%** |

`terabyte` was not run, since `true-size` missed its aim.

## Did these changes slow `true-size`?

The one pair above suggested it. So three versions of `1469f85` ran in turn on one more set of machines, in the order A B C, C B A, B A C. The worst host of each run lost 16 to 32% of its time.
Every audit passed, with no resend. The floor is 67.7 s.

| | drain, s | pause p50, ms | worst pause, ms | slowdown | aborts | forecast half way |
|---|---|---|---|---|---|---|
| A: with the changes | 88.7, 78.3, 76.8 | 54, 53, 62 | 156, 109, 82 | 0, 8%, 5% | 0 | -16%, -2%, -1% |
| B: without them | 86.7, 77.4, 77.7 | 63, 56, 57 | 128, 140, 192 | 7%, 0, 33% | 0 | -11%, 0, 0 |
| C: A, and a heavy writer has two lanes from the start | 79.6, 75.3, 82.7 | 52, 46, 55 | 134, 100, 144 | 0, 9%, 11% | 1, 0, 0 | -6%, +2%, -8% |

They did not. Early lanes showed no gain, and were not kept. The first two runs were the slowest, as first runs on new machines have been before. In those the writer
had long gone, and the drain waited 8 to 10 s for one ordinary guest. No move was redirected in any of the nine: these racks have no spare room.
**Five of the nine missed the aim of 1.15 times the floor,** which is 77.9 s.

## Still open

- **One stalled lane ends a whole move.** In one run above, a lane was silent for 7.5 s, just after some tens of retransmissions at each end. Its move was aborted after 23 s, with no fault struck.
  The next attempt found the pages in the rack, and none crossed twice.
- **A heavy writer that falls behind stays behind.** In all three misses on set D its first pass took over 60 s, against about 30 s in the best runs. Its rounds then ran at 30,000 to 80,000 pages a second.
  At that speed no throttle can meet 20%: the guest's 84,000 hot pages alone take over a second.
- **Priority may do little when a leader is slow.** In the run of 92.0 s the leader lost 31% of its time, and both writers got little more than an equal share. A lane has one grant at a time,
  and a connection gets more lanes only once it carries 50 MB/s. Lanes from the start did not help `true-size`, and were not tried on `mixed-sizes`.
- **A late redirect did not pay** in the run of 102.9 s. The move left at 66 s, and sent nothing for about 20 s while its new host fetched from the old.
- **One pause in 32 may pass 200 ms.** In the worst, 51 pages took 237 ms, while the destination lost 23% of its time. We suspected a lost packet, but the source had retransmitted none.
