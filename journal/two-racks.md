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
