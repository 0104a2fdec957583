# The scheduler at full size

**The problem.** The first run of `two-racks` with [one scheduler](scheduler.md) took 127 s, against a floor of 72. Half of the sources were empty at 92 s, and 90% at 114.

| what the records showed | seconds lost |
|---|---|
| Seven last tries waited on idle sources until the drain's last other move had ended | 20 |
| Two sources with 3.5 stolen cores counted as busy, and so ran two moves. Each of those got 20 MB/s of a full uplink, and the hosts needed 95. Once the uplink was free, they ran six moves at 35 to 65 MB/s | 20, beside those |
| From 68 s on every move was critical. Up to 136 ran in a rack, mostly to one rack whose hosts were then the limit | about 4 |
| 518 orders were [withdrawn at once](bugs/order-to-another-host-was-withdrawn.md), which caused most of 27 plans | not known |

## The model

    build/bin/bench-drain-model scenarios/two-racks.toml --domains --move-wire 150e6 --move-memory 500e6 --seeds 10

`--domains` adds stolen cores, links that stall, QEMU's start, rests, turns, late pauses, last tries, and the 0.3 s in which a host that the plan did not choose answers. It has no redirects, no second plan and no closing.
With the old rules it gives the same floor, 200 open moves, and 90% of sources at 1.60 times the floor, where the run had 1.59. It has more slow sources than that run, so its end is later: 2.02 against 1.66.

Each cell has the times for 90% of sources and for the last, over the floor, as means of ten seeds. The second varies by about 0.05 between such means.

| | as above | moves of 330 MB/s | 1% late pauses | at most 30% stolen, not 44% |
|---|---|---|---|---|
| the old rules | 1.60, 2.02 | 1.78, 2.15 | 1.48, 1.84 | 1.32, 1.49 |
| only 1: a last try waits for half idle racks, not for the drain | 1.53, 1.83 | 1.62, 2.06 | 1.48, 1.79 | 1.32, 1.42 |
| only 2: a busy host may have more than two moves on an uplink that many share | 1.49, 1.76 | 1.47, 1.78 | 1.42, 1.53 | 1.38, 1.54 |
| only 3: a source with three moves starts no critical one | 1.63, 2.00 | 1.75, 2.20 | 1.49, 1.78 | 1.28, 1.51 |
| only 4: a guest awaits the answer of a better host | 1.61, 1.99 | 1.70, 2.23 | 1.49, 1.77 | 1.33, 1.50 |
| all but 3 | 1.41, 1.58 | 1.41, 1.66 | 1.36, 1.44 | 1.33, 1.42 |
| all but 4 | 1.40, 1.57 | 1.42, 1.69 | 1.37, 1.48 | 1.34, 1.44 |
| **all four** | **1.36, 1.54** | **1.37, 1.62** | **1.34, 1.44** | **1.28, 1.37** |

So 3 and 4 gain next to nothing alone. They undo what 2 costs: without its limit, destinations fill up near the end. Late pauses rise from 57 to 62.
The twelve cases with emulated guests in [scheduler.md](scheduler.md#in-the-model) change by 0.006 at most.

## What else was tried

These had four to ten seeds, on earlier states of the model, so only their direction counts.

| option | result |
|---|---|
| No limit of two on any busy host | As good as 2. Not chosen, since on one machine under an ample cap the moves do fill the cores |
| No such limit for sources, or only for hosts with 10% more work left than their rack's mean | The end was up to 0.2 later. Destinations fall behind too, and a whole rack may |
| Six or eight moves on a starved host | No gain, and more domains were left behind |
| A margin of 2 for critical moves, in place of 4 | As good as 3, but `mixed-sizes` went from 1.24 to 1.32 |
| That margin only for guests of usual size | `mixed-sizes` lost as much |
| A move for each 40 or 65 MB/s of the cap, in place of 50 | No clear change. **A wrong guess** was that fewer moves would shorten the ramp at the end |
| Of a source's guests, first the one whose destination has most left | 0.03 to 0.06 later |
| Leave a strained destination for a calm one | 0.03 sooner without 4, and nothing where hosts answer at once |
| A weight of 2 or 15 for a move's own work in its priority; more priority for moves that send little | Nothing |
| Bind a domain with a local image to its planned host, which is the simplest cure for the withdrawn orders | 90% of sources at 1.48 |

## What stands in the way

The bytes alone take 78 s at the cap, and the first page leaves after 4 s. So half of the sources cannot be empty much before 1.2 times the floor.
A last try adds a whole move after that, and over a tenth of the sources have one while 4.5% of pauses are late.
Of the 4 s, the survey takes 1.9. Then the destinations are asked about their domains, and then about their copies of the kernel, which together took 1.1 s.
Those two are not asked side by side, since the first keeps a host that hangs out of the second, where it would hold up all others.

## The second run

It had all four changes, a pause that bypasses late dedup servers, and four faults. 90% of sources were empty at 99 s, which is 1.38 times the floor. A new coordinator gave its first orders 2.4 s after its election.

**One source was still not empty at 216 s**, when the drain was cancelled. It had about 2.2 of its 8 cores. Its guests took 1.3 of those, and its daemon the rest throughout, so its own limit was about 175 s.
It always had four to six moves, of which about half were in their rounds, so more moves would gain nothing. One at a time is what failed [before](scheduler.md#a-starved-host).
Until 180 s, 16 of its 20 pauses were cancelled. In nine, the stop alone took 120 to 370 ms. A move rests while its host is starved, but the moves that send cold pages do not, so no pause there met a calm host.

Not tried: to send such a host's smallest guests first, which would free its cores soonest. On one machine all hosts may count as starved, and the largest guests would then end last and alone.
