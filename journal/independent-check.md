# The independent check

Tests by a system's authors share its blind spots. `tests/checker` was written from the brief and the
documents alone, without sight of the source or the lab's audit. Its PROMISES.md lists each promise,
and how it is checked.

## What was run

29 campaigns with 25 seeds, on successive builds up to a385c83, three at a time on a heavily loaded
machine: 37,112 calls, 377 drains, 3,067 committed moves and 1,759 aborted, 1,034 faults (switching off
drained racks included), 1,100 restarts of guests, and 3.9 million pages across the core.

In none was a guest corrupted, doubled or lost, an outcome changed, a page resent with no fault, or the
cap exceeded. In the two campaigns where it was looked at, the fullest second that was certain held 0.97
of the cap. `spread` was tried on one drain with no fault, with a network namespace for each machine.

## What it found

| seeds | what was seen | state at a385c83 |
|---|---|---|
| 2, 3, 21, 22, 24 | With no fault: a host was drained and called safe to switch off, and another drain's moves then kept it as their mirror | fixed in 29887c1 |
| 9, 23 | A host is called safe, its whole rack is then drained, and a neighbour fails. The lost copies are made again on the "safe" host | **open** |
| 4 | After the store's majority was stopped for 6 s, the coordinator never again believed that two untouched racks had live hosts. The drain gave up | fixed in 8edb4cc |
| 9, 20, 21, 24, 27 | With two hosts of a destination rack out, resends were under-reported with no warning: 30 of 150, and 0 of 308 | the report now calls its count a lower bound (2d18c3b); it is still not exact |
| 4, 20, 30 | `image prune NAME` exits with 0 and keeps the image. Each time the guest's host was away, or it was being restored | **open**; perhaps meant, but no document says so |
| nearly all | `vm create` returned a few milliseconds before the guest ran | fixed in 89bb60a |
| 7 | One resend was reported after corruption, though no page had crossed twice | seen once; that seed was not run again |
| 10, 24 | An image's copies ended up in two racks when its own had no host left | meant; now in docs/guarantees.md |
| 27 | In the lab: after a cut of power a host's ext4 was corrupt, and `stale-disk` failed half way | fixed: see [lab.md](lab.md) |
| 1 | An export answered as if there were no image. It had been copied to other hosts meanwhile, and its old holder's "no log" was passed on | fixed; the export now says to try again |

Both findings about "safe" hosts need one host to be drained while its rack is busy with another drain.
No scenario file can say that, since each has a single drain.

## Where the checker was wrong

- It took status 0 from a cancelled drain for a lie. Nothing was left in the place, so it was right.
- It demanded that both copies of an image be in one rack, as the documents then said. It now allows a
  second rack only where one may have lacked two usable hosts, as they say now.
- It let two gangs in the logs of arrivals match one drain's report, so a wrong count could have hidden
  behind an overlapping drain's right one. Each gang now needs a drain of its own.
- When the lab's strike failed half way (seed 27), it knew of no loss of power, and reported a guest in
  two places. The lab's events showed that the host was off. Such a strike now ends the campaign.
- It first exported every image after each round. Exports go at the cap, and took most of the time. It
  now exports two, and others at random during the round.
