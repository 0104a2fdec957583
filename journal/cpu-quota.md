# Holding `--cpu` in each second

## The problem

A token bucket delayed the pools' jobs. The loop and the jobs under way overdrew it, so under `--cpu 0.25` a daemon used up to 0.52 cores in a second ([the bug](bugs/cpu-limit-is-passed-in-a-second.md)).

## The options

All figures are the worst second of a destination under `--cpu 0.25`, on a busy machine. The last row and the first were measured on the same day, with 32 cores, but not alternately.

| option | cores | |
|---|---|---|
| The bucket alone | 0.340, 0.298 | |
| A bucket at 60%, with one job at a time | 0.21 to 0.23 | A margin and no bound. It wastes 40% |
| A control group's quota alone | not run | See below |
| **A quota at 90%, and the bucket at 80%** | 0.244, 0.232, 0.227, 0.235 | Chosen |

The plan was to replace the bucket. Two things kept it:

- The default limit is an average with a burst of 20 s. The kernel's burst is at most one period's quota.
- A quota stops the loop too. With many busy threads the loop then [waits for seconds](slow-hosts.md), and its host is taken for dead. The bucket keeps the pools just under the quota.

The period is 10 ms, so that a stop is short. The quota is below the limit because the kernel notices an overdraft only at a tick. Those two shares were not tuned.

## The details

The daemon makes a group inside its own, and is in it only while a drain has `--cpu`. A child process starts in its parent's group, so a thread takes children out every 100 ms, and the threads that hash in the background too.
That thread is outside the group itself, and lifts the quota while a guest stands still at this end. A neighbour that serves that guest's pages keeps its quota.
