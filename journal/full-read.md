# Telling the truth about a pause that reads everything

**Problem.** With `--verify full` on 25 separate machines, 6 of 32 guests were refused after 16 aborts and 30 GB sent for nothing. One was
throttled by 96%, and every refusal "predicted" 302 ms. There were four causes.

| cause | now |
|---|---|
| The host timed the *fastest* of eight chunks on one thread, and multiplied by half its cores | It times up to 512 MiB on the pause's own threads, at the pause's priority, one guest at a time |
| A move began if the read fitted the whole limit, but a pause is cancelled at 88% of it | A move begins only if 1.3 times the read fits into that 88%. So some guests are refused that might just have fitted |
| A late read also delayed the final pages. That was taken for a reason to trust their prediction less, and so to throttle | A late read changes nothing about the final pages |
| After four late pauses, the "prediction" was the limit plus 2 ms | After two, it is the time for which the read had run |

The dry run names each guest whose pause will read everything, with the reason and the predicted pause.

**Not covered.** The source cannot know how fast the destination reads. A slower destination is found out only in the pause.

## On 25 separate machines

`mixed-sizes` with `--verify full` at `4af6e4f`, one run for each column. Both audits passed.

| | the default limit, 300 ms | the dry run's suggestion, 2000 ms |
|---|---|---|
| moved, refused | 16, 16, in 19.5 s | 32, 0, in 101 s, at the first try |
| aborts, cancelled pauses, throttled guests | 0, 6, 0 | 0, 0, 0 |
| the core's bytes that went to refused guests (the aim is 3% at most) | none of 6.05 GB | |
| pauses within 30% of the dry run's (the aim is all) | **5 of 16** | **4 of 32** |
| the pause over the dry run's: least, median, most | 0.89, **1.68**, 2.48 | 0.86, **1.69**, 2.93 |

**The dry run's pauses were too short.** A guest of 2 GiB was foretold 65 to 115 ms in the second run, and took 115 to 207. Both ends mostly read more slowly
during the drain than the idle source had. The pause also has tens of milliseconds of other work, and one heavy writer's last pages took 851 ms.
The measurement is noisy too: for one guest the dry run gave 1231 ms, and the drain, moments later, 889. So the first dry run refused 18 guests, and its drain 16.
The suggested limit worked because it is about 2.5 times the longest forecast. The default limit now refuses 16 guests at once, where it used to refuse 6 late.

## Where a full read's time goes

The reads were logged with their wall time and their threads' CPU time, in three drains of a slice: two sources and three destinations of 8 cores,
with eight guests like those of `mixed-sizes`. The CPU time hardly varies: at either end it is 24 to 34 ms of all eight cores for each GiB. The rest does.

| cause | seen | now |
|---|---|---|
| Two pauses read on one host at once | 2 GiB took 180 to 250 ms, and six pauses were cancelled | A pause first takes the turn of both hosts, and sends more rounds if either is taken. After 10 s it no longer asks |
| Other moves' hashing and compression share the cores, although at a worse nice value | 2 GiB took 88 to 156 ms, and 71 to 149. With those jobs held back, 73 to 123 | Such a job waits for the read, for up to 100 ms |
| A long limit let all the hot pages wait for the pause | up to 27,000 final pages of a guest that writes 5 MB/s | They are sent at least once before it. Such guests now leave under 1,000 |
| "Final pages cost nothing beside the read" | they take the same cores, and are slower for it | That rule no longer applies to a full read |
| Tracking splits huge pages, which `process_vm_readv` then pins one by one | at a source, 14.7 ms of CPU for 512 MiB in the pause, and 11.8 in the sample | The forecast multiplies by 1.25. **That is too much where nothing is split**, as on Linux 6.1 |
| The messages, the destination's scans, the transaction | a pause lasted 28 to 56 ms longer than its source's read, 39 at the median | The forecast adds 40 ms. A faster network needs less |
| One sample of 20 ms is easily disturbed | 17 to 52 ms on one host | The median of three, taken in turn, after the survey's other work |

**What failed.** Pinning each reading thread to a core changed nothing. The fastest of three samples was too hopeful: on the slice, pauses were 1.65 and 1.51
times the forecast. Four times the host's recent calls to the store was meant to stand for the handover, but those calls were made while guests started, and gave anything from 8 to 90 ms.
And holding jobs back with the lock that serves a starved loop hung a test in which jobs wait for each other.

`mixed-sizes` with `--verify full` on 25 separate machines, one run for each row. The first two had the store's calls in place of the two constants.

| commit | limit | moved, refused | pauses within 30% | over the dry run's: least, median, most | pause p50, worst, ms | drain, s |
|---|---|---|---|---|---|---|
| `2fef98a` | the suggested 1400 ms | 32, 0 | 17 of 32 | 0.73, 1.22, 3.35 | 199, 831 | 96 |
| `2fef98a`, with a margin of 1.6 for 1.3 | 300 ms | 16, 16 | 14 of 16 | 0.72, 0.99, 1.68 | 99, 141 | 24 |
| `0119c12`, on other machines | the suggested 2700 ms | 32, 0 | **24 of 32** | 0.58, 1.03, 1.51 | 241, 731 | 108 |
| `0119c12` | 300 ms | 17, 15 | **15 of 17** | 0.72, 0.99, 1.38 | 118, 257 | 21 |

Every audit passed, no pause was cancelled, and no guest was throttled. No byte went to a guest that was then refused. With the default limit, four moves and one
were aborted before their first page, because a borderline guest fitted by the survey's sample and not by the move's. In the 108 s, the last guest came 28 s after the others; we do not know why.

**The aim that every pause is within 30% is missed.** The source still cannot know its destination's speed, which differs by half between these machines, nor a heavy writer's final pages.

**The margin of 1.3** stays. In the last two runs, the root was ready within 1.3 times the forecast read for 32 of 49 pauses. Without it, a guest whose forecast just fits would be sent, and then be late about half of the time.

## The figure for slowdown

The command printed the hardest throttle of any moment, such as 91%, where the lab reports the largest share of any five seconds. The
source now keeps its throttles' history, and the command prints the lab's figure. A move's `throttled` is still the hardest throttle.

Three runs of plain `mixed-sizes` followed on the same machines, of which some lost up to 8% of their time to the hypervisor. **All were slow**, against 77 to 85 s on other machines.
We did not audit them. The floor is 69.8 s.

| drain, s | planned, s | pause p50, worst, ms | worst slowdown (the aim is 20%) | the first heavy writer was done at, s |
|---|---|---|---|---|
| 92.9 | 76.2 | 58, 196 | 16% | 62 |
| **over 125**: we stopped it by mistake, with one guest left | 82.0 | | | 99 |
| **118.9** | 83.9 | 64, 156 | **63%** | 74 |

The two heavy writers leave the same rack, which admits only one at a time. Each time the second began when the first was done, and was the last guest to arrive, with the uplinks mostly idle.
[That has been mended since](heavy-writers.md). We did not run an older commit on these machines, so we cannot say how much of it is theirs.
