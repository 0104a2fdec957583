# One scheduler

**The problem.** With 20 domains on each of six separate machines, `b2a3326a` took 1.33 to 2.32 times its floor. In four of eight runs one source had lost cores, and still had half of its domains when the others were empty.
Four parts each decided something about when a move starts, and none followed a host's backlog.

| part | decided | and so |
|---|---|---|
| the dispatcher | which 8 to 64 orders a leader could choose from | it needed fair shares, so that a slow host's orders did not fill the list |
| the leader's [admission](admission.md) | how many ran, by a limit that began at four | it doubled that limit into a partition, and preferred hosts with few moves |
| [the overload limits](overload.md) | how many a host ran | a starved host got one move at a time, so starting, sending and resting no longer overlapped |
| [the rebalancer](redirects.md) | which late hosts lost guests | it needed 6 s to notice, and once redirected a move whose cold pages were all sent |

**The design.** `control/scheduler/decide.h` is one pure function for all drains. No limit has a memory: only each move's pace and each host's strain do. A leader starts whatever it is given.
The price is that the coordinator sees progress up to 250 ms late, so an emulated guest's move is replaced 0.5 s ahead, and not 0.25 s.

A new leader now takes up the open moves' priorities and progress from the coordinator's list. It used to know nothing of them.

## In the model

`bench/drain_model` has no domains and no late pauses. The figures are times the floor, as means of three seeds. *Slow moves* are held to 130 MB/s on the wire and 240 MB/s of memory.

| | `b2a3326a`'s rules | no critical starts | **chosen** |
|---|---|---|---|
| `funnel` | 1.092 | 1.072 | 1.056 |
| `incompressible` | 1.061 | 1.060 | 1.060 |
| `mixed` | 1.075 | 1.056 | 1.056 |
| `nothing-shared` | 1.028 | 1.028 | 1.028 |
| `standard` | 1.060 | 1.057 | 1.057 |
| the same, with one host in 16 at a tenth of the speed | 1.192 | 1.149 | 1.169 |
| `wide` | 1.105 | 1.106 | 1.106 |
| `true-size` | 1.106 | 1.133 | 1.107 |
| the same, with one host in 16 at half the speed | 1.137 | 1.238 | 1.138 |
| the same, with slow moves and links of 210 MB/s | 1.146 | 1.296 | 1.156 |
| `mixed-sizes`, likewise | 1.242 | 1.408 | 1.243 |
| `mixed-sizes`, with hosts that do 6 GB/s | 1.177 | 1.168 | 1.186 |
| `terabyte`, with slow moves | 1.096 | 1.335 | 1.094 |

So in this model the new rules are as good as the old, and no better.

**A wrong guess: that level sources make critical starts needless.** The second column has only the levelling. Where a host has three or four large guests, the last ones began late, and ran on at one move's top speed.
The old rule took that speed from what hosts claim. The new one takes the best that an open move shows, so faster hosts start fewer moves early.

| tried for a critical start | result |
|---|---|
| within the bound on emulated moves | `terabyte` stayed at 1.30 to 1.41 |
| a floor under the speed in proportion to the cap | At low caps far too many moves ended together: `standard` 1.106 with a margin of 5, and 1.235 with 8 |
| no floor, and each move's speed corrected for its waiting | `mixed-sizes` 1.28 |
| **a floor of 100 MB/s, and a margin of 4** | chosen |

A move's own work counts six times in its priority, besides its source's. With two, `true-size` with slow moves took 1.168. Counting open moves in the choice of the next source gained nothing.

## In the simulator

`gangway-sim --timed` runs the real daemons, with 48 emulated guests on six sources at 40 Mbps. These are virtual seconds, for three seeds each.

| | `b2a3326a`'s rules | chosen |
|---|---|---|
| even | 16.0, 17.0, 17.4 | 16.2, 16.9, 17.4 |
| one source has four times the guests | 35.9, 39.0, 41.2 | 32.3, 35.1, 36.1 |
| one guest is twenty times as large | 25.0, 26.4, 29.1 | 24.6, 24.7, 25.1 |
| one destination computes slowly | 19.6, 21.0, 21.2 | 19.3, 20.3, 22.8 |
| one source has a third of the others' link | 17.7, 21.4, 22.2 | **21.4, 22.8, 24.1** |

The last row is a loss. That link drops what it cannot queue, and the simulated TCP has no congestion control. In the one run that was read, the source carried under half of its link once it had several moves.

## In the lab

These ran on four cores of a shared machine, with the data path of `b2a3326a`.

| | old rules, s | new, s |
|---|---|---|
| 32 emulated guests on four sources at 200 Mbps, one source with a link of 55 Mbps; the floor is 21.4 s; alternately | 27.4, 24.4, 25.9 | 24.0, 24.4, 24.2 |
| 60 tiny domains, three hosts into three; one run | 18.3 | 21.6 |
| `starved`; one run | 31.7, with 1 late pause | 34.0, with 2 |

**A wrong guess: that a busy machine should run two ends of moves for each core.** The last two rows are of that version. The old limit had grown to three while pauses were short, and so ran 4.4 tiny moves at once against 3.7.
Now a machine has three, and two only after a pause has taken 65% of its limit.

## A starved host

It runs four moves, where it used to run one. A move used to take a turn for its pause only if it had had to rest. With several moves, one can come to its pause while the others rest and the host seems calm.
So a move now takes a turn if either of its hosts was starved at any time since it began.

## Moves that are starting

**A wrong guess: that a move is starting until it sends.** Three domains were to wait in their `before_move` hooks together, on two cores. Only two moves may start at once there, so the third waited for 45 s.
A move now counts as starting for 2 s at most.

On an idle machine of 32 cores, `one-host` took 12.7 and 12.8 s with twelve moves opened at once, and median pauses of 147 and 121 ms. The old rules, which opened eight, had taken 12.0 s with 91 ms, on another such machine and an earlier data path.
So such a host now starts eight large moves at first, and the other four once those have shown their pace. That change has not been timed.

## Not shown by a test

No test fails without the turn that a move takes after it has seen starvation. A scripted case of the simulator was tried, but its domains paused in turn with or without it, probably because their pauses read all memory.
A case with a silent rack also passed without `RackLinks::answers()`, since the connection to that rack closes within 2 s anyway. Neither was kept.
