# Two racks of 640 domains

## The questions

`scenarios/two-racks.toml` moves 1,280 domains from 64 hosts to 128. One machine holds a twentieth of them, and 14 machines did not show what stopped `b2a3326a` at this size.

| question | the smallest cluster that answers it |
|---|---|
| 1. Do the steps still work on machines that have none of our packages? | 8 machines of 1 core, with `rehearsal.toml` |
| 2. Does the drain finish with the new scheduler and data path, and where does its time go? | 3 control hosts of 4 cores, 64 sources of 8, and 128 destinations of 5. The sources' cores come with the memory that their domains need |

## Where the time went

`02add74b` emptied both racks in **127.2 s, which is 1.77 times the limit**. The limit is the cap's floor: 449 GB of distinct compressed pages, over two uplinks of 25 Gbps.
That figure is extrapolated from drains of 80 and 320 domains. Each column is one run, on its own set of virtual machines, with default settings and debug logs.
The first two are from an independent review. `bench/machines/time-spent` prints all of it.

| | `b2a3326a` | with faults | `02add74b` |
|---|---|---|---|
| end, s | cancelled at 300 | 283, exit status 3 | **127.2**, safe |
| domains left behind | 19 | 3 | 0 |
| least time by the cap | 72 | 72 | 72 |
| by a source's link: median, worst | 18, 98 | | 13, 47 |
| by a source's free cores: median, worst | 40, 106 | 39, 149 | 26, 51 |
| by a destination's: median, worst | 60 | 65 | 51, 73 |
| **Sources finished, s: half, 90%, last** | | | |
| plan; index, at the latest | 2.2; 3.9 | 3.3; 4.3 | 2.2; 4.0 |
| first move began to send | 6, 21, 25 | 7, 19, 22 | 4.6, 5.1, 6.0 |
| cold pages sent | 148, 159, never | 170, 183, 273 | 91, 114, 119 |
| paused | 149, 161, never | 171, 184, 277 | 92, 114, 119 |
| empty | 150, never, never | 171, 185, never | 92, 115, 120 |
| **Requests: median, 99%** | | | |
| pause, by the guests, ms | 149, 335 | 129, 328 | 120, 325 |
| pauses cancelled | 11% | 9% | 4.5% |
| a move, s | 8.6, 32 | 7.9, 31 | 12.1, 34 |
| `vm list`, ms | 124, 325 | 118, 351 | 163, 939 |
| the report, ms | 367, 806 | 356, 651 | 438, 1,545 |
| **Cores up to the 90%, %: sources, destinations** | | | |
| computing: gangwayd, QEMU, libvirt | 16, 18 | 14, 17 | 16, 23 |
| network and kernel | 2, 9 | 2, 9 | 3, 10 |
| waiting for a disk | 0, 0.3 | 0, 0.3 | 0, 0.5 |
| guests and the harness | 12, 8 | 11, 8 | 9, 9 |
| stolen | 17, 15 | 16, 14 | 10, 13 |
| idle | 54, 49 | 57, 52 | 62, 45 |
| **A source's time up to then, %** | | | |
| sending; waiting for grants | 51; 13 | 41; 16 | 53; 22 |
| only starting, pausing or committing | 12 | 12 | 3 |
| waiting to be given a move; done | 17; 7 | 19; 12 | 5; 18 |
| **Seconds over the floor** | | | |
| the start | 5 | | 4.0 |
| more bytes than the floor | 12 | | 6.4 |
| the uplinks' gaps in the middle | 55 | 62 | 7.6 |
| the tail | 156 | 99 | 29.5 |
| closing | 6 | | 7.8 |

A link's time is its host's bytes over its plain TCP rate, with all sending at once. The cores' time is the run's core-seconds for each GB (6.4 and 14.2), over what guests and theft left.
This set of machines was better than the review's, so some of the gain is theirs. From 10 to 80 s the uplinks were 93% full.

**Why the last ones were last.** They waited, and were not busy.

- **Seven domains had one try left** after late pauses. Their sources stood idle for 20 to 27 s, since such a try began only when every other move of the drain had ended.
- **Two sources had thin links**, of 140 and 190 MB/s, and had lost 3.5 cores each. At 92 s each still had 11 domains. They had been given no more moves than the others, and had waited as long for grants.
- **Closing** counted resends for 7.8 s, and found none.

The lab's audit passed, and neither `judge` nor the independent checker objected. One page in 128 was followed, and none crossed twice.
The fullest second had 0.98 of the cap; the samples do not exclude 1.005. The guests saw 31 pauses of over 300 ms, at worst 438.

## The next questions

| question | the smallest cluster that answers it |
|---|---|
| 3. Does the drain end safe through a holder's loss of power, the deaths of a leader and the coordinator, and a rack that is cut off? What is left of the tail, of closing and of the cancelled pauses? | the same. Smaller drains showed neither that tail nor those pauses |
| 4. The same on the last source, with those faults and without. Does a source that has lost most of its cores still hold the drain up? | the same. Only these machines lose cores to a hypervisor |

## Where it goes now

**`402616d3` empties both racks, with faults and without, and nine tenths of the sources within 1.25 times the floor.** One source with a thin link then sets the end.
The last two columns share one set of machines, which lost fewer cores than the earlier sets, and had one far thinner link. So no two sets compare exactly. No machine was replaced, and these are all the runs.

| | `02add74b` | `0a64f447`, with faults | `402616d3` | with faults |
|---|---|---|---|---|
| end, s | 127.2 | **cancelled at 216** | **138.5** | **147.4** |
| over the floor of 72 s | 1.77 | | 1.93 | 2.05 |
| domains left behind | 0 | 9 | 0 | 0 |
| least time by a source's link: median, worst | 13, 47 | 19, 71 | 14, 104 | 14, 104 |
| by a source's free cores: median, worst | 26, 51 | 25, 120 | 25, 58 | 25, 52 |
| by a destination's: median, worst | 51, 73 | 48, 76 | 42, 53 | 42, 59 |
| **Sources finished, s: half, 90%, last** | | | | |
| plan; index, at the latest | 2.2; 4.0 | 1.5; 4.0 | 1.6; 3.3 | 1.0; 2.5 |
| first move began to send | 4.6, 5.1, 6.0 | 4.5, 5.3, 6.3 | 3.7, 4.0, 4.8 | 2.9, 3.4, 3.9 |
| cold pages sent | 91, 114, 119 | 90, 98, never | 84, 87, 135 | 85, 89, 144 |
| paused | 92, 114, 119 | 91, 98, never | 84, 87, 138 | 85, 89, 145 |
| empty | 92, 115, 120 | 92, 99, never | **85, 88**, 138 | **85, 90**, 146 |
| the last source but one | 116 | 123 | 93 | 102 |
| **Requests: median, 99%** | | | | |
| pause, by the guests, ms | 120, 325 | 140, 357 | 98, 302 | 97, 277 |
| pauses over 300 ms; the worst | 31; 438 | 45; 657 | 13; 396 | 11; 869 |
| pauses cancelled; moves aborted for that | 4.5%; 12 | 3.0%; 17 | **0.5%; 0** | **0.7%; 4** |
| a move, s | 12.1, 34 | 12.5, 50 | 10.6, 31 | 11.1, 42 |
| `vm list`, ms | 163, 939 | 89, 746 | 86, 259 | 96, 318 |
| the report, ms | 438, 1,545 | 327, 1,478 | 310, 840 | 320, 1,690 |
| **Cores up to the 90%, %: sources, destinations** | | | | |
| computing: gangwayd, QEMU, libvirt | 16, 23 | 16, 24 | 20, 27 | 19, 27 |
| network and kernel | 3, 10 | 3, 12 | 4, 13 | 4, 14 |
| waiting for a disk | 0, 0.5 | 0.1, 0.4 | 0, 0.4 | 0.1, 0.4 |
| guests and the harness | 9, 9 | 11, 8 | 12, 8 | 11, 8 |
| stolen | 10, 13 | 15, 14 | 8, 7 | 7, 7 |
| idle | 62, 45 | 55, 41 | 57, 45 | 59, 45 |
| **A source's time up to then, %** | | | | |
| sending; waiting for grants | 53; 22 | 77; 10 | 62; 29 | 64; 26 |
| only starting, pausing or committing | 3 | 2 | 2 | 2 |
| waiting to be given a move; done | 5; 18 | 4; 7 | 3; 4 | 2; 5 |
| **Seconds over the floor** | | | | |
| the start | 4.0 | 4.0 | 3.0 | 2.4 |
| more bytes than the floor | 6.4 | 6.6 | 4.9 | 5.5 |
| the uplinks' gaps in the middle | 7.6 | 10.2 | 5.2 | 6.1 |
| the tail | 29.5 | over 123 | 52.8 | 59.2 |
| closing | 7.8 | 3.1 | 0.8 | 2.4 |

The plain run had no abort, and so no count of resends. Each change's gain by itself was measured on one machine: see [the scheduler](full-size-schedule.md), [the pause](bypass.md) and [the count and the loops](wide-racks.md).

| the aim | |
|---|---|
| safe, with a clean audit, with faults and without | met |
| 90% of sources within 1.3 times the floor | met: 1.22 and 1.24 |
| the end within twice the floor | met without faults, and missed by 3.6 s with them |
| under 1% of pauses cancelled | met on these machines. The worse set had 3.0%, before the last change to pauses |
| faults add at most 15% | met: 6% to the end, and 2% to the 90% |

### The faults

| at, s | fault | effect at `402616d3` |
|---|---|---|
| 15 | a destination that had pulled 480,000 pages is cut off, and loses power for 15 s | One move aborted. Its moved domain booted again, and was reported |
| 36 | a source rack's leader is killed | Its own two moves aborted. That uplink lost under 2 s |
| 48 | the coordinator and its etcd are killed | Another was elected in 0.7 s, and the uplinks stayed full. One cancelled pause took 869 ms just then |
| 58 | a destination rack is cut off for 10 s | Its moves waited, and none aborted. The other racks took up the bandwidth |

That destination was chosen beforehand, and was not the holder of most pages. The drain reported 85,901 resent pages, and said that its count may be too low for three racks.
In all four runs the lab's audit passed, and neither `judge` nor the independent checker objected. The fullest second had 0.98 of the cap; the samples do not exclude 1.01.
No hash of all RAM was taken in the pauses, and 127 of 128 pages were not followed.

### What stands in the way

- **One weak source.** In the last two runs its link carried 77 MB/s, so its 8 GB needed 104 s. It also lost 2.6 of its 8 cores. It took 1.33 and 1.40 times that limit, and was alone for the last 45 s.
  Its bytes cannot leave by another way. But its moves kept only about 65 MB/s in all, and opened in bursts: none between 45 and 76 s. A scheduler that knew a host's link might win back up to 30 s.
- **A source with two real cores** held up the run of `0a64f447`. Its guests took 1.3 of those, and 16 of its first 20 pauses were late. A move on such a host now gets it to itself for its last rounds.
  That happened 36 times in the last two runs, but neither had so starved a host. **So only the simulator shows that this case is cured.**
- **Up to the 90%, the cap is the limit.** The uplinks are 95% full. What is left there is 3 s of start, 5 s of bytes that the floor omits, 5 s [from grants to their delivery](wide-racks.md#where-6-of-the-cap-goes), and 3 s of last moves.

The machines cost 714 core-hours: about 220 for each set with one drain, and 90 for a second drain.

## What it cost smaller drains

These alternated on one machine of 32 cores, with seeds 1 to 3. `315adf16` lacks only the last change to pauses. Each cell has the drain's seconds, and its median and worst pause in ms.
In starred runs the hypervisor took 1.4 to 13 cores. All 31 audits passed, and only the run of 13.4 s had an abort.

| drain | `02add74b` | `315adf16` | `virsh migrate` |
|---|---|---|---|
| `domains@2Gbps` | 46.0 (89, 182); 46.1 (85, 128); 46.2 (101, 161) | 45.9 (75, 107); 45.8 (72, 116); 48.4\* (221, 509) | 57.1 (179, 316) |
| `domains@20Gbps` | 9.7 (117, 252); 13.4\* (147, 308); 9.4 (112, 330) | 9.3 (131, 195); 9.5 (136, 274); 9.5 (142, 187) | 16.9\* (129, 309); 9.3 (77, 154); 11.0\* (97, 167) |
| `one-host@25Gbps` | 10.0 (119, 205); 10.3 (106, 214); 10.8 (105, 243) | 10.9\* (103, 216); 10.0 (104, 212); 10.2 (123, 225) | 28.2\* (324, 944); 11.0 (118, 292); 15.1\* (160, 343) |
| `large-domain@20Gbps` | 6.7 (73); 6.6 (83); 7.3 (95) | 6.5 (72); 7.1 (89); 9.3\* (98) | not run |

No drain got slower beyond its spread. **The median pause of `domains@20Gbps` rose by about 20 ms, and we have not found why.** That of `domains@2Gbps` fell by about 15.
