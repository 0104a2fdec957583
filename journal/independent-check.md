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
| 9, 23 | A host is called safe, its whole rack is then drained, and a neighbour fails. The lost copies are made again on the "safe" host | open then; both seeds pass in the second check, below |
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

## The second check

Another reviewer, again without sight of the source, listed the promises afresh. That added 33 and 34, and
six rows to those that are not checked. All of this ran on a heavily loaded machine.

**Campaigns.** 34 of them: 39,660 calls, 446 drains, 3,973 committed moves and 1,493 aborted, 1,314 faults,
1,321 restarts and 4.9 million pages. Only seed 1001 found a violation. A seed does not fix the timing, so
that 9 and 23 pass is weak evidence alone.

| commit | campaigns | `scenarios/chaos.toml` |
|---|---|---|
| 7f45a02 | 9, 23, 1001 to 1003 | 1 to 3 |
| 8f7b0c4 | 1101, exporting every image after each round | 4 |
| 1dbad95 | 1004 to 1008 | 5, 6 |
| 12dcce0 | 1009 to 1013 | 7 to 10 |
| 18ff023, 071ffb6 | 1014 to 1021 | |
| ab067e2 | 1022, 1023, and 1001 after its fix | |
| 83292ec | 1024 to 1026 | |
| 067b451 | 9, 23, 1027, 1028 | |

**Chaos.** All ten runs drained and passed the audit, all 14 faults struck in each, and the resends
reported equalled the audit's: 1,414, 455, 294 and 669 for seeds 1, 4, 7 and 8, and otherwise none. The
fullest second held 0.993 of the cap. The longest pause of a run was 3.8 to 9.7 s.

**Real guests.** At 7f45a02 five QEMU guests and nine emulated ones left one rack, with the witness, under
seven faults: a dedup server killed, a source killed in the pause, a destination cut off, the coordinator
stopped, a destination's power cut at the commit, a holder corrupted, and a real guest's host switched off
at the end. All struck. 14 moves committed, 7 aborted, 4 guests were restored, and the audit passed.

### What it found

| where | what was seen | state at 067b451 |
|---|---|---|
| campaign 1001 | A guest was deleted while a daemon that held a leftover copy of it was down. Once back, the daemon took the missing record for the store's loss and kept that copy for good. Reproduced on both sides of a move | fixed in ab067e2; both reproductions pass |
| simulator, 2158 at 7f45a02 and 10855 at 8f7b0c4 | A cap of 2 Mbps was exceeded, by 0.3% and 1.3%: two seeds in 9,000 | 12dcce0 reserves more. None in 21,000 runs since |
| simulator, 10317 at 18ff023 | At 2 Mbps, after a host was gone for good, a drain had not ended 190 s after the last fault | that seed passes after 83292ec |
| simulator, 10569 at 18ff023 | 23 resends were reported as 0, with no rack named, after the coordinator had changed | every rack is now named then (83292ec); the count is no better |
| simulator, 18065 | 3 resends were reported as 1, with no rack named. One host was cut off one way for 3.3 s, and another for 0.7 s | **open**: 1 of seeds 10001 to 19000 |

### Tests that their own authors had changed

| test | verdict |
|---|---|
| 25: status 0 from a cancelled drain that is safe | Right, since 16 checks that the place is empty. Any other status passed when it was not safe; it must now be 3 |
| 15: copies in two racks | Too loose: either rack's lack excused it, hosts struck at different times were added up, and both copies could leave. Now the rack of the commit must lack two hosts at one instant |
| guests' processes with no `--spec` are passed over | Sound: every guest of a campaign has one, and a guest with no process fails 10 |
| two exports a round | A sample; the lists cover every image. It is now drawn first from guests that left the places that are off |
| the simulator's count of resends, and 20 | Too loose: naming any rack excused any shortfall, and in the simulator so did two failures with no rack named. Both are now needed, which found the last two rows above |
| the simulator asks again after a refusal | Allowed by promise 6, but the first drain's resends went unaudited. They are now audited |
| the simulator allows aborts for a pause with no fault | Sound: no promise forbids them, and the drain must still end with no resend |
| the simulated disk writes back every 30 s | Realistic, and images are still read at the instant that the ledger names them. But a repair in place that is never synced would now go unseen |
| `test_pages_outlive_their_only_holder` | Forcing the order is right, but each heir could resend 100 pages. It now requires none, and checks the order |
| `test_hosts_cordons_groups_and_a_racks_own_cap` | The change follows the documents, but lost the exact placement and the case of one usable host. Both are back, with the images' holders |
| `test_large_direct_reads_arrive_byte_for_byte` | The skip is honest: hashes are compared first, and it did not skip here. A miss now counts only in a committed move, and the count of commits is back |

The simulator also let one of an image's copies stay in a drained rack. It now allows none.
