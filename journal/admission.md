# Admission for hosts that are finite

**Problem.** With guests of 8 GiB on 25 separate machines, `true-size` had moved 15 of 24 guests after 480 s. From
80 s on, one to six moves ran. Each late pause had cut the rack's limit on moves by a third, and stopped the
trials that could raise it again. With the pause limit lifted the drain still took 2.41 times its floor, and no
second passed 81% of the cap. A trial of more moves was judged after 0.6 s, when a large move has hardly begun. The
two guests with most to send went to one host. Nothing knew that a host, and not the uplink, can be the limit.

## A model

Runs on separate machines take minutes, and one machine is too noisy to show 2%. So `bench/drain_model` plays a
scenario file through the real placement, admission and budgets, grant by grant, with pages as a fluid. Each host
has a link (shared with mirroring and fetches) and cores, and each move has a top speed.

    build/bin/bench-drain-model scenarios/true-size.toml --link 210e6

Its figures below are times over the floor: means of three to six seeds, with links of 350 MB/s unless they say
otherwise. Differences under 0.03 on `true-size` and `terabyte` are within the luck of the last moves. The model was
changed between tables, so compare only within one. It has no late pauses, which flatters the old admission.

| | `true-size` | `terabyte` | `standard` |
|---|---|---|---|
| the old admission and order | 1.27 | 1.59 | 1.035 |
| a limit that follows the queue for the uplink, the new order, and priority for the move with most bytes left | 1.13 | 1.11 | 1.040 |
| the same with any one weight changed | 1.12 to 1.17 | 1.14 to 1.28 | 1.04 to 1.07 |
| **and a start for critical moves; priority by time, not bytes** | **1.08** | **1.09** | 1.042 |

**A wrong guess: that a full uplink is enough.** The second row looked finished, but the third shows that it was
luck. The uplink was full until the last 10 to 15 s. Then a few moves that had begun late ran at the top speed of
their hosts, with the uplink a third used. When the uplink shows that, it is too late. So each order carries the plan's
estimate of how long its hosts need for it. A move starts, whatever the limit, once that is longer than the uplink
needs for all the rest.

## Each rule, taken out in turn

| without | `true-size` | `terabyte` | other | kept |
|---|---|---|---|---|
| nothing | 1.08 | 1.09 | | |
| the start of critical moves | 1.14 | 1.16 | | yes |
| priority on the uplink | 1.22 | 1.10 | with slower hosts 1.45, against 1.19 | yes |
| a threshold below which a move has no priority | 1.09 | 1.08 | | **no** |
| the new order (the old one instead) | 1.09 | 1.23 | `standard` 1.035, against 1.042 | yes |
| the spreading of work over destinations and mirrors | 1.10 | 1.12 | `terabyte` on links of 210 MB/s: 1.57, against 1.22 | yes |
| the preference for idle hosts | 1.08 | 1.09 | `standard`: 8 moves end at once, against 4 | yes |
| replacing a move when its cold pages are offered | no change | no change | `standard` 1.045, against 1.037 | yes |
| larger steps when the uplink is emptier | no change | 1.19, against 1.14 | `nothing-shared` 1.066, against 1.048 | yes |
| holding back orders to a rack whose uplink has a queue | no change | no change | `nothing-shared` 1.027, against 1.048 | **no** |
| mixing guests that send little with those that send much | no change | | `mixed` 1.058, against 1.050 | yes, for the [earlier runs](placement.md#the-order-and-the-end-of-a-drain) |

Tried and not kept: a first limit in proportion to the cap, and starting the whole last batch at once. Neither
gained (1.15 to 1.17 on `true-size`). Starting a move because its *hosts* have a long backlog made nearly every move critical, and
gave 1.17 against 1.10.

The rule about a rack's queue showed a fault of the old design too. A sender waits first at the destination's lead. With one rack on
each side the whole queue is there, and a priority at the source's lead does nothing. The priority now goes with the request.

**Gone without a test of their own**, since their cause is gone: the cut after an overrun, the trials and their back-off, and the
estimate of moves a second. Admission had 29 tuned numbers, 14 of them without a name. It has 9: the tick, three bounds on
the limit, the share of senders that should wait, the moves of one host, a heavy writer's share, the margin of a critical start, and the delay before an order may be
repeated. The budget still has two for priorities.

**What that gives up.** The trials kept the limit low where more moves did not help. Now hosts that cannot fill the
uplink get up to four moves each, and a rack up to 16 and one more for each 50 MB/s of its cap, besides those that are critical.

## Heavy writers

Three mechanisms kept them apart: their place in the plan, one order at a time from the coordinator, and a turn that each asked its
lead for. One is left: a guest whose writes would take an eighth of the cap does not start while another such runs.
[Later](heavy-writers.md), critical moves were exempted.

**A wrong guess: that a writer is a move like any other.** The first run on 25 separate machines took 92.4 s, 1.36 times
the floor. All moves but two ended by 78 s. The guest that writes 500 MB/s had its fair share, so its cold pages took 68 s, by when it had
written a quarter of its memory again. Its rounds are bound by pages a second, not by the cap, and it ran alone for the last 10 s. The model's
rounds had been three times too short. Now a guest that writes as fast as an equal share of the uplink has the highest priority.

| `true-size` on 25 separate machines, one run each | drain | over the floor | that guest was done after | idle at the end |
|---|---|---|---|---|
| `532b7ee` | 92.4 s | 1.36 | 92 s | 12.9 s |
| about `6c13be6`, with that priority | 77.5 s | 1.15 | 30 s | 3.7 s |
| about `cc2f5e3`, another seed | 78.9 s | 1.17 | 32 s | about 4 s |

In the last run one move began at 57.5 s, as it became critical, and ended 2.5 s after all others. So critical moves got a margin.

**Also seen there:** a large move sends nothing for its first 0.4 s, so the limit doubles three times before the uplink is full, and 19 to 24 moves run at
once where the model has 14. That costs little, since hot pages go last, and it fills the uplink within a second. It was left so.

## A rack of 32 hosts

`terabyte` on 110 separate machines took 111 s at `df2f8d3`, about 1.43 times its floor. The limit let 78 of the 128 moves run, and the others began after 31 to 67 s. There a move took 24 to 45 s even
with the uplink free, where its hosts had said 19. The last 25 s were a tail. The model showed the same tail once a move was held to 240 MB/s of memory, and to 130 MB/s on the wire:

| in that model | `terabyte` | `true-size`, with somewhat faster moves |
|---|---|---|
| as it was | 1.29 | 1.15 |
| all moves start early (one seed) | 1.34 | |
| head starts that grow with the queue | 1.26 | 1.13 |
| **both** | **1.12** | **1.13** |
| both, and priority partly by the share that a move has left | 1.12 | 1.12 |

**Starting everything early was not enough.** With 128 moves waiting, a head start of 100 ms is little, so the largest guests got hardly more than an equal share, and
they became the tail. The head start of a guest in its rounds was as weak. Now all head starts grow with the time that the queue takes to serve, and a move starts three times as early as
its hosts say that it must, whatever the limit. The last row was not kept, since it gained nothing that could be seen.

## What a host can do

A host says 30 MB/s for each core that its daemon may use. That is about what a machine of 8 cores carried, with its thin link. The
figure decides only what starts early and how work is spread. All else follows what happens: a slow host leaves room on the uplink, and its
moves fall behind and gain priority. A link's speed is not read from the kernel, since a tunnel or a virtual device reports any number. **No
link or disk is measured before a drain**, and a host that proves slow keeps the guests that were planned for it.

The search for racks counts hosts too: a rack is as loaded as the busier of its uplink and its hosts. In the model that took `true-size` on links of
210 MB/s from 1.26 to 1.22, and cost 0.01 to 0.03 where the hosts were faster than they said, since shared pages then cross twice.

## Booking disks

A plan had checked each image against the last report of free disk, and forgot the moves that were open and the other drains. Now each
order books its estimate on the destination and on its mirrors.

| option | why not |
|---|---|
| subtract the open moves' bookings from the latest report | counts twice what they have written, and not at all what a finished move wrote after the report |
| book a fixed share of the guest's memory | 0.3 is too little for random data; 1.0 would not fit `true-size` on 24 GiB |
| **count down from the report at the first booking** | chosen. Reports count again 3 s after a host's last move |

The estimate counts pages that two guests of one host share twice, so it errs upwards. That delays a guest and does not refuse it.

## The first orders

**Problem.** `incompressible` has two source racks and two destination racks. At `0977bea` and `3245516` it took 41 s in three of five runs on an idle machine,
and 29 s in the others. We first suspected the disk. The uplinks' counters showed that one destination rack got nothing for the first 12 s,
and the other nothing for the last 12.

**Cause.** An order is given only once its destination rack has heard of the drain. The coordinator kept places in the list for the slower rack, but gave the
other orders at once. The leader started four of them, which was its whole limit.

**Remedy.** A source now gets no orders until all the racks of its first orders have heard, or 2 s have passed. Two seeds that had just taken 46 s on a busy machine
then took 29.3 s, with both uplinks full throughout (vaults in memory, to keep the disk out of it). The price is that a silent destination rack delays the start by 2 s.
There is no unit test for it yet.
