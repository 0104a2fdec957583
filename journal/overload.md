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

## Counting idle cores

**A wrong guess: that a late waking means busy cores.** Virtual machines with 5 of 8 cores idle wake 0.5 to 1 ms late. One late pause cut such hosts to one move. A host now calls itself short of cores
if under a quarter of them are idle by `/proc/stat`, if its loop or its pool is full, or if it wakes 3 ms late, as under a quota. The limit rises while it is not.

**A second wrong guess: that tiny domains need 64 moves at once, as virsh does** ("Let the number of moves follow idle cores", `872af756`). An idle machine of 32 cores, one run for each figure:

| `tiny-160`: moves at first | drain, s | median and worst pause, ms |
|---|---|---|
| **32** (held there) | 7.71, 7.62 | 78, 179; 82, 203 |
| 48 | 7.76 | 98, 325 |
| 64 | 7.80 | 116, 271 |

That machine uses at most 27 cores, so 170 s of CPU need 6.3 s. The first limit went back to 32. `tiny-1280` was not run again.

| `domains` at 20 Gbps: large moves of a source or destination | drain, s | pauses, ms |
|---|---|---|
| up to eight | 12.36 | 130, 254 |
| two, and the next just before one ends | 12.24 | 137, 282 |
| **the same, but more while the host has idle cores** | 12.42 | 108, 238 |

So the order gains no time where cores are the limit, and the uplink is still idle for the last 5 s. The last row was kept, since on separate machines a move waits for its path, and not for cores.
Three rules were not timed alone: no bound at the leader while the uplink has room (24 small guests took 4.4 s with it, and 4.9 s in an earlier build without), two orders for each host of a large rack, and no shares for a funnel while hosts are the limit.

On separate machines, up to six open moves of a drain were redirected among healthy hosts, and retries went to other hosts. Each then fetched its pages from the first for 30 to 60 s.
A domain's open move now leaves only a host that is slow by its probe, or failing, and a retry after a late pause keeps its destination. Neither was timed there.

## A quarter of a core

`scenarios/starved.toml`, each change on top of the last. Single runs on a machine with a load of 55 to 90, but for the last row.

| | drain, s | pauses over 300 ms |
|---|---|---|
| at first | 48.3 | 4 of 63 |
| a starved host gets one move, and redirects keep to that | 41.7 | 8 of 63 |
| a move that has rested takes turns for its pause; hosts count idle cores | 23.4 | 1 of 61 |
| the same, three labs at once on an idle machine, with 48 moves at first | 17.5, 17.5, 16.5 | 3 of 61, 0 of 60, 6 of 64 |

**The aim of 1% is missed.** Seven of the last nine were among the first moves, which start before any host knows that it is starved. With the first limit back at two ends a core, 3 of 60 were late, at a load of 130.

## Three stops in vain

One move could stop a domain four times, and a drain tried eight moves.

| after the third | |
|---|---|
| let the next pause run as long as it needs | That breaks the administrator's limit on purpose |
| go on whenever the hosts seem calm | That is no bound |
| **refuse the domain** | Chosen. So the third waits for idle cores, or else for hosts without another move. It now also [waits for quick rounds](late-pauses.md#the-last-stop) |

The price: under a lasting overload a drain now leaves domains behind, where it used to get them through by trying. A fault clears the count. `DomainDrainsTest` checks the coordinator's part.
