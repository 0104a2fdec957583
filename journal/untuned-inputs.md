# Single runs on fast links, and inputs that nobody had timed

**The problem.** The data path was tuned on three scenarios, against a virsh with guessed settings. An operator has other inputs, and tunes.

All runs are of an idle machine of 32 cores, with libvirt 11.3, after 130 GB of its memory had been touched. Every audit passed.
**They screen, and claim nothing**: each figure is one run, and the two ways did not alternate. Runs of one commit differ by about 3%.

## Against a tuned virsh

| | 6efbecd5, under `perf` | later | [virsh at its best](tuning-virsh.md) | aim |
|---|---|---|---|---|
| `large-domain`, 20 Gbps | 7.99 s | 7.79 (f17a75e6) | 7.53 | 1.5 times as fast |
| `one-host`, 25 Gbps | 10.99 | 10.86 (7dd0bc7c); 11.30 (81152320), with 1.2 cores stolen | 10.38 | 1.6 |
| `domains`, 20 Gbps | 10.39 | 9.85 (7dd0bc7c); 9.80, 9.53 (81152320) | 9.0 to 9.5, on an earlier day | 1.3 |

**Gangway is level with virsh or a little behind, and every aim is missed.** Its earlier lead in the first two rows came from giving virsh too few channels.
At 81152320 the plans were within 5% of the drains, and the median pauses 114 to 118 ms.
With hosts of 48 GiB and a cap of 80 Gbps, `large-domain` takes 5.75 s, and its page cache writes nothing to disk.

## Other inputs

"One domain" is `large-domain` with 12 GiB of memory, of which it uses 8 and writes 40 MB/s. The cap is 20 Gbps.
For `vm move`, the lab was changed to give that command in place of its drain.

| input | commit | Gangway, s | pause, ms | virsh, s | pause |
|---|---|---|---|---|---|
| one domain, `vm move` to another rack | 6efbecd5 | 4.39 | 75 | 4.68 with 1/16/1, which is not its best | 44 |
| one domain, `vm move` inside its rack | 6efbecd5 | 2.99 | 61 | 3.76 with 1/16/0; 4.71 with 1/16/1 | 110; 34 |
| one domain, incompressible, with a floor of 3.4 s | 6efbecd5 | 4.86 | 63 | not run | |
| `domains`, all of one isolated tenant | 20ff8aa0 | 10.96, and 11.01 without isolation | 146 | as above | |

Isolating those 16 domains with one `gangway vm label` took 15.4 s. Huge pages, a staged drain of memory, and destinations full of residents were not timed.

## Local disks

`local-disks` at 2 Gbps has a floor of 24 s. All its hosts share one disk. virsh, with 16/2/2 untuned, took 68.5 s, and paused for 138 ms at the median and 315 at worst.

| commit | drain, s | median pause, ms | worst |
|---|---|---|---|
| f17a75e6 | 33.1 | 234 | 754 |
| 7dd0bc7c | left guests behind, after 7 aborts | 469 | 537 |
| 7dd0bc7c, staged | left guests behind, after 5 aborts | 255 | 543 |
| 81152320, with trace logs | left guests behind | 299 | 511 |
| with the last writes sent while the pause can be cancelled, and no refusal for a neighbour that has left | 36.5 | 136 | 664 |
| the same, with two large reads or writes in the disk's queue, and 1.2 cores stolen | 35.1 | 262 | 424 |

**Every run passed the limit of 300 ms.** In the last two, the long pauses are of committed moves, and most of each comes after the source has sent its root.
