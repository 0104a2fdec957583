# Which guest leaves first

## The problem

In a trial of a cooling emergency, a database stayed queued behind batch guests. There was no way to put it first.

## The decision

Each guest has a *rank*: its place in the drain's `move-first` list, or else its group's priority. The rank comes first in `urgency()`.

That alone only starts a guest first. At a low cap four moves share the uplink, so a large guest arrives after the small ones that started behind it.
So within a drain, lower ranks do not start while higher ones can fill an uplink that they share (`control/scheduler/precedence.h`).

| a guest of a higher rank | counts as needing |
|---|---|
| waits for the uplink for half of its time | all of it |
| has sent for 5 s, and waits less | what it would send if it never waited |
| is starting, or in its last rounds | 500 MB/s |
| is queued, or has sent nothing | the same, but for 10 s at most |

A guest that is put first also starts although lower ranks have the uplink's places. Their open moves go on, with the lowest priority for grants.

| option | why not |
|---|---|
| One rank at a time, always | One large guest that its host limits to 1 GB/s would leave most of 80 Gbps idle |
| Only a higher priority for grants | That gives a larger share, and not all. In the lab at 8 Mbps, two guests of 1 MiB then arrived together with one of 3 MiB that outranked them |
| Abort the open moves for `move-first` | It throws away work, in an emergency |

**The cost.** Below 4 Gbps the uplink is idle between two ranks, from the higher one's pause until the next move sends. A drain without priorities is scheduled as before.

**What failed.** After `drains pause`, aborted guests have no destination until the next plan, so the scheduler did not see them. Two lower guests that still had theirs started first. The dispatcher now holds lower ranks back for that plan.

**Not covered.** Moves that share no uplink do not wait for each other. Inside a rack a higher rank only starts first.
