# A limit on slowdown

## The problem

In a trial by a new operator, a guest of 1 GiB was throttled by 98% for 50 s at 53 Mbps. Every display showed a pause of 108 ms and nothing else, and no option bounded it.

## The decision

`--max-slowdown` bounds what the lab calls `worst_slowdown`: the share of any five seconds for which a guest is held back.

- **One place enforces it.** Every throttle goes through `DepartingGuest::set_throttle()`. Its `SlowdownMeter` says how long that throttle may last before some window would pass the limit.
- **Each throttle carries that end.** The kernel ends it then, so a daemon that stalls cannot pass the limit. It used to last 2 s after the last renewal, which is 40% of a window.
- **A move assumes the worst of the time before it began.** So a retry, a redirect or a return from another host cannot add its throttle to the last one's, and no state has to follow the guest. At 30%, that delays the first throttle until 3.7 s into the move.
- **It uses 85% of the limit.** The rest is for stopping and releasing processors. The tracer also lengthens a release after a hold that ran late.
- **The limit is signed with the order**, as the pause's is.

| option | why not |
|---|---|
| Never throttle harder than the limit | It refuses guests that need a hard throttle only briefly. A domain with 8 MiB of hot pages, writing 40 MB/s at 100 Mbps, moved with a slowdown of 3.6%. A steady 30% leaves it writing over twice the cap |
| Always throttle hard, and stop when the window is used up | The same average, but a long move would nearly stop its guest for 1.3 s in every five. So the hardest throttle falls with the length of a round |
| Keep the meter for each guest, across moves | It would have to survive a restart, and travel with the guest |
| Let the group's limit only tighten the drain's | `--max-pause` replaces it, and one rule is easier to remember |

## Refusing

A source gives up after four rounds and 12 s without progress at the limit. The guest then gets one more attempt, alone, since other moves may have been the cause.

The plan refuses a guest only if it outruns the whole cap under the limit, and its hot pages fit in neither the pause nor one window's throttle. A page counts by the share of it that changes, since deltas send no more.
It does not know which writes the destination has already, so it could refuse a guest that writes only such pages. It does not foresee a move that its hosts limit, as inside a rack. There the source refuses.

**A wrong guess:** that the hosts' background estimate would do. It is up to 20 s old, is missing for a guest's first 3 s, and has at most 512 pages. A dry run said nothing of a guest that was then throttled by 95%.
With a limit, hosts now look three times at 4,096 pages, which adds half a second to the survey.

## Results

One emulated guest that writes evenly to all its memory, with `--max-slowdown 30%` and the default pause. One run each, on four shared cores. The slowdown is Gangway's own figure.

| memory, writes, cap | the dry run said | the drain | slowdown |
|---|---|---|---|
| 32 MiB, 30 MB/s of small patches, 40 Mbps | slowed | moved in 10.2 s | 0 |
| 32 MiB, 5.5 MB/s, 40 Mbps | slowed | moved in 24.3 s | 25% |
| 32 MiB, 9 MB/s, 40 Mbps | refused | refused, with no attempt | 0 |
| 32 MiB, 30 MB/s, 40 Mbps | refused | refused, with no attempt | 0 |
| 32 MiB, 150 MB/s, 400 Mbps | slowed | moved in 5.1 s | 11% |
| 128 MiB, 60 MB/s, 400 Mbps | slowed | moved in 9.1 s | 13% |

The lab measured 23.8% from outside for a domain that was held at the limit and then refused.
A gentle throttle did not lower the writes of the lab's scripted domain, probably because it has idle time in which to catch up. Real guests with idle time may do the same, and then only a brief, hard throttle helps.

![The web page during a throttled move](max-slowdown.png)
