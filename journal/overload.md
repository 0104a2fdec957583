# Admission that follows overload

**The problem.** [Admission](admission.md) saw only the uplink. Under an ample cap every host ran eight moves, whatever its cores. On one machine of 32 cores, 1,280 tiny domains then had over 250 moves open and 828 aborts, and the drain did not end.
A pause waits for libvirtd and QEMU, which compete with the other moves' libvirtd and QEMU.

**The roofline.** Once the cores are busy, more moves gain nothing. 96 tiny domains on 16 cores of a busy machine, with a fixed limit, one run each:

| moves at once | drain, s | median and worst pause, ms | over 300 ms | core wait, ms |
|---|---|---|---|---|
| 8 | 14.0 | 78, 276 | 0 | 0.09 |
| 14 | 11.9 | 118, 249 | 0 | 0.44 |
| 24 | 10.4 | 168, 244 | 0 | 0.41 |
| 48 | 10.2 | 259, 530 | 35 | 0.73 |

## What to go by

| signal | verdict |
|---|---|
| the kernel's pressure figures, or idle time | Not built. They are the whole machine's, and show no quota of the daemon |
| the *core wait*: by how much a thread of ordinary priority oversleeps | **A wrong guess** was that it would be enough. It shows that the cores are full, but hardly how full (above). It does show a quota: 13 to 42 ms. Kept for that |
| each pause's share of its limit | It grows in step with the moves, and is what is promised. Kept. But the first pauses come after the first moves have all begun |
| the number of cores | Kept for the start: two ends of moves for each core |

**Where.** The first plan was the source rack's leader. That would need the destinations' figures passed on, and sees only its own moves. The coordinator already has both ends, all racks and the pauses. So it gives no order beyond
the limit, and a critical move cannot pass that. The price is up to 50 ms between a handover and the next order, which the rest of the old move fills.

**Cutting too deep, twice.** With 24 busy guests on 16 cores, pauses were long whatever the limit, and that fell to one or two moves: the last 9 guests took 8 s, as long as the first 15. So only a late pause, or a long core wait, now goes below one end a core.
Then the limit that a lab's hosts share fell so low that the uplink ran dry for 8 s of 55. It now has that floor always.

**The first moves.** With a quarter of a core for each daemon, nearly all late pauses were those of the first 16 moves. So a move now rests, for at most 11 s, while either end is starved.

| 60 tiny domains, 3 hosts into 3, busy machine, one run each | drain, s | aborts | pauses over 300 ms |
|---|---|---|---|
| one core for each host | 10.8 | 0 | 0 of 60 |
| a quota of 0.25 cores for each daemon | 32.2 | 15 | 16 of 75 |
| the same, with the rests | 49.0 | 0 | 2 of 60 |

## Keeping the uplink full

**Looking ahead.** A move was replaced once its cold pages were offered. Moves that end together then left the uplink idle for up to 2 s, while libvirt prepared the next. Now another starts while those that run have under 2.5 s left to send.
In the model that value cost emulated guests 1 to 1.6% (`standard` 1.058 to 1.068, `wide` 1.107 to 1.123), so they have 0.25 s (1.060, 1.105).

**The limit overshot.** It doubled at each tick while the first moves were being prepared. So all 16 domains of a drain began within 0.4 s, and 11 ended in its last 3 s. It now waits until the last moves have sent for three ticks.

**A source's third large domain** starts only while it has cores left. A fixed limit of two stood in for that rule on an idle machine: `domains` at 20 Gbps took 13.6 and 13.9 s, against 14.1 and 15.6 s with one abort. The median pause fell from about 150 to about 110 ms.

These last two rules were not timed alone. With both, a third of `domains` at 1 Gbps ran 4 to 8 moves at once, and took 32.2 s. An earlier build had taken 30.5 s, on a less busy machine.

## Where it stands

On an idle machine of 32 cores, one run each, at `1611cdcc`. Neither had an abort.

| tiny domains | drain, s | median and worst pause, ms | all CPU, s | `virsh migrate`: s, and CPU s |
|---|---|---|---|---|
| 160 | 8.1 | 86, 180 | 179 | 4.0, 101 |
| 1,280 | 70.8 | 83, 185 | 1,704 | 29.7, 825 |

**The aim of 1.2 times virsh is missed,** and no admission can meet it: that CPU time alone needs 5.6 and 53 s. Without any limit, an earlier build took 8.3 s for the 160.
