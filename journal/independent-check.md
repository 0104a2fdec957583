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

## A review of the code since d6208a0

A reviewer who wrote none of it read the patches in the vault, the pause that is called off, the pool,
the sweep's holes, the record of crossings, the catalogue and the ledger's fences. Nothing was found that
corrupts, loses or doubles a guest, or stores a wrong image. Each row has a test that failed before its fix.

| what was found | fix |
|---|---|
| After a pause was called off, all the pages that were due still went with a paused guest's urgency, ahead of other guests' pauses: 3,000 of 3,000 | it stops offering, and the rest go in an ordinary round |
| A hostile source could feed the count of resends for ever, and all of it was kept: 67 million names, until the test stopped | 128 MiB from one source, beyond which it vouches for nothing |
| A hostile source could have a thousand rehearsals run at once, in a pause too, or set pages while a root was taken | one at a time, with the table to itself |
| A hostile holder could make a restore follow a chain of patches without end | eight, as many as a writer stacks |
| A pool that could not start a thread threw into the loop, with its job still queued | it makes do with those that it has, or the loop does the work |

`make sanitize` had never run whole, and neither of its builds linked. Once they did, no sanitizer
reported anything, with the exception for `dedup/stock.cc` narrowed to the copying of lent pages.

Left as it is: an image keeps every frame that was ever a patch's base in its move, even once no page
needs it. That costs a heavy writer's image disk, and time when a lost copy is made again. Measured later,
it was under 0.1 MB for a guest of 1 GiB; old pages in frames that are still needed [cost far more](../lab/emulated-guests.md#what-an-image-takes).

### Changed checks

| check | verdict |
|---|---|
| `AMoveThatChoseItsMirrorEarlierCannotCommitOntoASafeHost` | As strict. The old test demanded a wait, the new an abort, and both that nothing names the safe host. It fails without the ledger's fence |
| `…GivesUpOnlyAfterThreeTrialsAlone` | Too loose: "exactly 5" had become "at least 8". It is now exactly 8 unless the store was seen to be slow, and each trial must be alone |
| the simulator's story: groups, an onlooker, a coordinator without racks | Stricter, and it no longer asks again after a refusal. It draws other numbers, so an old seed such as 18065 tells another story now, and its passing shows nothing |
| the simulator reads patches | Sound: from the synced bytes, with a reader of its own |
| the rare path "the sources vouched for a count" | Rightly dropped: 4 of 1,500 seeds took it, and it marked the racks for which some source had *not* vouched. The unit test in its place fails if `recall()` does nothing |
| 3b6dead: a host alone in its view says "kept" only after the ledger has answered | **Both.** The claim was false: the rack had other hosts, so a mirror was possible. But in seed 82939 a page did cross twice (reported: 0 resends, 2 lost in flight, the rack named), and the audits demanded nothing of a batch that was not kept. Now, if no source's rack was struck, resends and `lost_in_flight` must cover every page that *arrived* again, in the simulator and the lab. That seed also struck sources, and there the count does rest on the word "kept" |
| kinds 2 and 3 in the log of arrivals | Sound, but both are the daemon's own word: one that never said "synced" was excused in any named rack. The rule above bounds that by `lost_in_flight`, unless a source's rack was struck |
| the allowance of core bytes for restores | Too loose: it asked about room where the guest had last *run*. If its destination failed before resuming it, that was the drained rack, which always counts as full. It now asks of the rack of the commit, and gives nothing without one. Twice the guest's memory is generous, and could hide unlogged pages in such a run |
| QEMU's direct read, held in flight through FUSE | Stricter: the miss is forced and required, where it was a race and a skip. It fails if the sweep is ignored. Without root or `/dev/fuse` it is skipped |
| a4270cd: what a named rack kept only after the count is not demanded as a resend | The old check was wrong: a host can always come back between the last count and the record of it. The arithmetic is right to 1 ms, but the excuse was too wide. It covered any host of the rack, took the drain's word for when it counted, and left the pages to `lost_in_flight` only if no host of a source's rack was struck (in 110987 one was, though not the sender). Now the host must have been out, the time must lie between the last commit and the record, and `lost_in_flight` must cover the pages unless a host that sent to that one was out. 3,000 seeds pass, but the case is one in 100,000, and 110987 fails only on the unchanged `749e643`: even a change to the audit gives it another story. So the narrower excuse rests on reading that log, not on a replay |
| a4270cd: a late answer to `start_drain` does not overwrite the drain | The old client was wrong: in 156291 it replaced a finished drain by an earlier answer, and then reported no progress. But the answer was dropped unchecked. Every answer to this client's `start_drain` and `watch_drain` must now be fresh, like the onlooker's, and a `start_drain` that says "safe" is audited too. 3,000 seeds pass |
| 34: a copy on a cordoned host | The old check was wrong, and the exception is no excuse: promise 4 wants a lost copy made again at once in its rack, the code did so on purpose before the check failed (b245345), and 16 still forbids a "safe" host. But a fault on any host of the rack excused it. It must now have struck a holder of that image. The code seems to allow more than the documents: `choose_in` does not ask whether the copy was lost, or is leaving or coming home. No record shows that, and 34 would fail it if no holder was struck |
| 22: the bytes of copies astray | The old check was wrong: such a copy is no move, and is in no log of arrivals. But the event was taken on trust. Its drain must now be open, and a list must show the image in that drain's places. The amount is still generous, since no stored size is told: 75 MB in heavy 2026, where 5 were needed and 41 logged |
| 26: a drain with short pauses may end incomplete | Right, by promise 6: those campaigns make a guest late on purpose. But one good refusal excused all else that was left, and 37 did not ask why the trials failed. Each guest that is left must now be refused, and its three trials must have overrun. That they did is still the daemon's word |
| `…GivesUpOnlyAfterThreeTrialsAlone`, read a second time | Sound, by reading: a slow store adds three trials from the one that it slowed, and no more. It also excuses slowness in the rest before a trial, and sees "alone" only at the trial's end. 37 checks the whole trial, and the rests |
| the lab's resends and `lost_in_flight`, read a second time | Sound, but a fault that struck after the drain had ended switched the rule off, or excused a named rack. It no longer does. Nothing bounds `lost_in_flight` from above, so too high a figure would pass |
| the lab's allowance for restores, read a second time | Sound: nothing without a commit, and only if the rack of the commit may have been full. For a guest that is restored in a second foreign rack it still asks of the commit's rack, though the copies may have followed the guest |

With the stricter audits 9,500 seeds of the simulator passed, as did the lab's fault tests, two seeds of
`scenarios/chaos.toml`, and two of a variant that spares the sources and cuts a destination rack's power
(415 and 2,122 resends, each equal to the audit's count). The lab missed the planted bug that hides a
resend, since no test forced one. `test_resends_are_counted_though_their_rack_has_lost_every_disk` does.

## The third check

The promises were listed afresh once more, after the documents had changed. That added 35 to 39, tightened
20 and 28, and brought the campaigns `heavy` and `real`. `tests/checker/check run SEED` now runs all
three kinds, in 16 minutes or so when several share 12 cores of a loaded machine.

38 campaigns (8 small, 19 heavy, 11 real): 108,699 calls, 337 drains, 2,187 committed moves and 1,287
aborted, 437 pauses called off, 25 refusals, 1,026 faults, 2,012 restarts and 9.5 million pages. In 32
drains a destination rack lost power under open moves. Heavy writers' images were exported over 340 times
and restored over 250; real guests' 78 and 53 times. No guest was corrupted or doubled, no outcome changed,
no count of resends was short beyond what the documents allow (25 drains had that excuse), and the cap held.

| commit | small | heavy | real |
|---|---|---|---|
| 295cc5d | 2001 to 2004 | 2001, 2002 | 2001 |
| 7edeb8c | | 2003 to 2008, 2014 to 2016 | 2002 to 2004, 2011 to 2013 |
| 749e643 | 2021, 2022 | 2021, 2022 | 2021, 2022 |
| cd7dfc8 | 2023 | 2023 | 2023 |
| 3bdf24b | 2031 | 2003, 2025, 2026, 2031 | 2031 |
| a8fd7d9 | | 2041, three rounds | |

The first runs of heavy and real seeds below 2011 had an earlier draw, with more cancellations, and for real guests a cap
so high that few pauses were called off.

### What it found

| where | what was seen | state at a8fd7d9 |
|---|---|---|
| heavy 2041 | A host came back from a wipe while its disk was full. The daemon could not make the vault's folder, and exited. The lab does not start it again, as systemd would, so two guests stayed down and the drain did not end | **open** |
| heavy 2026, real 2022 | `status` counted no copy astray while the lists still had one. It seems to pass over an image while that is being attended to, and may then miss those short of copies too | **open** |
| heavy 2003 | A lost copy was made again on a cordoned host, which the documents ruled out | meant; they now say when (9808edb) |
| the documents | The README promised less of the count of resends than the guarantees did, and none spoke of pauses that are called off | fixed in 9808edb |

### Checks that were replaced

Another reviewer has since tightened all three: see [Changed checks](#changed-checks). The tighter forms
were tried on made-up records and on four saved campaigns, not on new ones.

| check | change |
|---|---|
| 34 | Allows the one copy in a cordon that the documents now do, and only after a fault in that rack |
| 22 | Took copies sent astray for unlogged pages (heavy 2021 and 2026). It allows those guests' size, given an `astray` event for that rack |
| 26 | Lets a drain with pauses under 2 s end incomplete, if each refusal passes 37. `small` has no such drain |

## The check again, after those fixes

At `f572f83`, seeds 3001 to 3004 of all three kinds (12 campaigns, 117 drains, 403 faults) found nothing. The
status that left out an image astray, and the daemon that would not start on an empty, full disk, were mended
in that commit.

At `a5ae9ad`, `small` 3011 found that 8 pages had crossed again where a cancelled drain reported 3, and none
lost in flight. It had closed a second after its moves were aborted, while their sources were still letting
open offers end: the summary had 1,665 pages where the later accounts had 2,302. A drain now waits up to 6 s
for the account of an aborted move whose source is live.

At `197f956`, `small` 3011 and seed 3021 of all three kinds (40 drains, 116 faults) found nothing, and
`scenarios/chaos.toml` passed with seeds 1 to 10.

## A review of the code from 3bdf24b to 33e9365

Another reviewer who wrote none of it read the challenge, the gathering of large offers, rehearsals and turns,
holes, the pools, the count of copies astray, and QEMU's quicker start. Nothing was found that corrupts, loses or
doubles a guest, makes a page cross twice, or passes the cap among daemons of one build.

| what was found | fix |
|---|---|
| The first scan of an arriving QEMU guest waited for its process on one thread for each GiB. With 32 GiB arriving, a QEMU that was slow to start would hold every thread that writes the vault | one thread waits (2bc6389); its test failed before |
| The protocol's version had not been raised. An older control host confirms a lead without removing its challenge, which would let two leads grant at once, and an older destination refuses large offers | version 3 (8e2472d) |
| The planted bug that skips the sweep no longer applied, which ended `tests/planted/run` | mended, and `make lint` tries every patch (e0b6301) |
| Nothing tested a host's side of the challenge | `Succession`. It caught each of five bugs that were planted in `rack/member.cc` |
| No test aimed at offers larger than a frame | `LargeOffers`. Also, 1,000 simulated seeds passed with every offer cut into parts of 7 pages |
| `docs/qemu.md` still said that a QEMU which cannot start costs no pages, and not that later releases refuse to save to a descriptor's file | said |

Left as they are, both found by reading: `found_by_sweep` may count writes made just after a pause was called off;
and a guest that rests between rehearsals gathers up to 512 dirty pages, which under a cap of some 50 Mbps could
pass for a failure to converge.

## The last check

A new checker listed the promises afresh from the brief and the documents. Six that can be seen from outside had no
rule, and are now 40 to 45. Five new kinds of campaign aim at what had changed last. The three older kinds are as they were.

| commit | campaigns |
|---|---|
| `6a72d56` | `leads` 4001, `holders` 4002, `large` 4003, `starts` 4005, `small` 4006 |
| `3af29a7` | `writers` 4004 and 4008, `leads` 4007, `real` 4009, `large` 4011 |
| `2439965`, `2594cf5` | `heavy` 4010, `holders` 4012; `writers` 4013, `small` 4014 |
| `0c5d39b` | `starts` 4015, `large` 4016, `leads` 4017, `real` 4018, `heavy` 4020 |
| `85468cd` | `writers` 4021; and, with fewer rounds, `small` 4022, `heavy` 4023, `holders` 4024 |

No promise was broken in those 23: 203 drains, 504 faults, 1,714 commits, 488 aborts, 130 pauses called off, 1,082
restarts and 1,927 resends. In `leads` 4001 the fullest second had 0.988 of the cap. In `holders` 4012 nine guests
moved to the next host by name, the mirror, of one that was away. In `starts` 4015 each of 34 QEMUs that failed to start
aborted its move within 1.1 s, and with no pause.

- The first form of rule 44 was wrong, and objected twice each in 4006 and 4009. It looked for an event of the kind
  `cancel`, where the kind is `drain` and the text `cancelled`. It now looks for that, and both records pass. A second
  reader agreed that no document promised otherwise, and had the check of the kind put back. The rule still takes
  Gangway's word for who started a drain.
- In `writers` 4004 no guest needed slowing, so the faults that wait for it never struck. Three guests now write faster
  than the cap. `holders` has had more second faults since 4002, which caused no resend.
- A destination's QEMU that is killed after it has started is noticed only in the pause. In 4015 three such moves went
  on for 3.7 to 10.2 s, paused their guests, and aborted. Nothing promises otherwise, but it wastes a pause and the core.

## The check of the short pause and the late commit

Promises 1 and 4 had changed: a pause may leave pages unread, and a guest resumes before its move is committed. A new
reviewer listed the promises afresh. That added rules 47 to 49 and the campaigns `commits`, `real-commits` and `unread`.
Their guests have direct reads, untracked writes and similar pages. This reviewer also read the lab's audit, the changed
tests, and the parts of the source that a finding led to. The load average was 65 to 170 on 32 cores.

| commit | campaigns | `scenarios/chaos.toml` |
|---|---|---|
| `2dafb5e` | `small` 501, `heavy` 502, `commits` 503, 506 and 507, `unread` 505, `real` 508 | 601 |
| `281f0b8` | `commits` 510, 512 and 514, `unread` 511, `holders` 513, `writers` 515, `leaders` 516, `starts` 517 | 602 |
| a build between that and the next | `commits` 520, **521** and 523, `unread` 522 | |
| `0c63c38` | `real-commits` 530 and 531, `large` 532 | 603 |
| `440793c`, with the fix below | `commits` 521 and 540, `unread` 541, `small` 542 | |
| `627b34a` | `commits` 601, 603, 610 and 614, `unread` 602 and 613, `small` 604, `heavy` 605, `real-commits` 607, `starts` 608, `holders` 609, `writers` 611, `real` 615 | 604, 605 |
| `3245516`, with 2 to 4 rounds each | `leaders` 701, `holders` 702, `commits` 703 and 704, `unread` 705, `small` 706 | |

The 26 campaigns before `627b34a` had 248 drains, 849 faults, 2,339 commits, and 106 moves that were aborted after
their handover. The 13 at `627b34a` had 117 drains, 351 faults, 1,155 commits (843 with pages unread), 38 such aborts
and 844 restarts, and broke no promise. Nor did the six at `3245516` (30 drains, 65 faults, 301 commits).
All five runs of the scenario drained under all 14 faults, and passed the audit.

### What it found

| where | what was seen | state |
|---|---|---|
| `commits` 521 | **Promise 5 was broken.** All three daemons of the destination rack were killed for 3 s, and later a source lost power. At least 176 pages crossed again. The report said 0, and named no uncounted rack. The coordinator had missed only the leader: it could not see a daemon that restarted between two reports of its rack | Mended in `440793c`: a host's health carries its daemon's incarnation. The rack is now named; the count is no better. The new test fails without the fix. A seed does not fix the timing, so that 521 passes now is weak evidence |
| `commits` 503, `unread` 505 | A cancelled drain ended before one move's commit. Its report later listed one commit more than its totals | Meant; the guarantees now say so |
| `commits` 506 | A guest was reported as restored from its paused instance on a source that had lost power 80 ms before. It never ran there, and a second event followed. So `restored` can be too high. This probably explains the extra restore that `test_commit.py` once saw, which did not recur | Left, since an event that is written with the decision is never lost. The guarantees now say so |

### Changed checks

| check | verdict |
|---|---|
| The simulator, the exploration and the lab's audit check two replicas at the commit, and let a paused instance run again | As strict, given the new promise 4. Two gaps were closed: the simulator did not look for a *previous* image in a drained rack, and the lab excused an aborted handover by any later loss of power |
| Rules 6, 28, 29 and 41 | Too loose: they looked only at committed moves, though a guest now runs before that. They apply to every handover |
| Rules 16, 25 and 27, for "safe" in each answer | Too loose: only the first "safe" was judged, nothing required an `uncordon` to end it, and a report's status was free. All three are checked |
| `test_commit.py` counts restores from the guest's log | Right, but it no longer looked at the reported restores. It bounds them now |
| The held direct read, with `--verify auto`, no longer requires `found_by_sweep` | The old assertion was a race. The new one is weaker: it shows that the read landed in the quiet stop, not that the check found it. `ShortPause` shows that, with a scripted guest |
| The simulator's silent bit flip at the destination ends at the quiet stop | Weaker, as promise 1 is. The guarantees name that limit |
| The hostile peers, admission and the vault's formats | Only their lists of tests and assertions were read. Nothing was seen to be loosened |

### Where the checker was wrong

Each of these rules was changed after it had objected to a campaign. Nobody else has reviewed the changes yet.

- Rules 4 and 37 did not know that a drain may end before a commit. They allow that only for a guest that the drain
  names, and only after the documented wait.
- Rule 15 wanted an image of a guest with a writable disk (`real` 508). Rule 38 now requires its erasure.
- Rule 48 took the empty statistics of a source that had lost power for a pause that read too little.
- Rule 11 did not allow for a restore that is ordered to a host just after that has rebooted (`commits` 506).
- Rule 21 took every shared base of an isolated guest for another tenant's page (`commits` 520 and 521), but the count
  includes the guest's own pages. That guest now has no similar pages of its own. It used 6 bases, and 449 when it was made
  a guest of the other tenant as a control.
- `unread` 504 gave an option twice, and `leaders` 612 ended at once on a renamed function. Neither drained anything.

Not checked: how many cores `--cpu` really allows, KVM, and a wrong store under load.

**A second reader** then went through the rules that this check had changed. Rules 4 and 15 are corrections. Four changes demanded less than
their reasons needed, and have been tightened since. Each has a doctored record that the looser rule passed.

| rule | allowed | now allows |
|---|---|---|
| 11 | a restart that never happened, after any fault on that host | only after that host's loss of power |
| 21 | 192 shared bases for an isolated tenant's only guest | none. The daemon had counted a guest's own pages as shared when it found them in the host's cache, and now counts them as its own |
| 37 | leaving an uncommitted move once enough time had passed | only if the move had not ended, and a fault struck its source, its destination's rack or a control host |
| 48 | any move with no account of its pause | only if its source was killed, stopped, cut off or without power |

**A third reader**, who had written none of it, then judged those four and every other fault test that changed when domains, tracking from
outside and redirects came in. Rule 21 is as strict as it was. Five checks still excused more than their reasons need:

| check | excused | now |
|---|---|---|
| rule 11 | a restart that never happened, if its host lost power in any later round | only before the next rest |
| rule 37 | leaving an uncommitted move, after any brief fault since the handover | only if the fault was in force within 5 s of the drain's end |
| rule 48 | a committed move with no account of its pause, if its source failed up to 5 s after the commit | only before the commit |
| the audit's count of bytes | half a second of the cap for a slow disk or slow cores | only for failures and slow links, which lose packets |
| the simulator's bit flip at a destination | it counted as a tracked write once the *source* was tracked, so hardly any was silent | silent until the destination tracks |

The other changes were accepted. One of them changes a promise: a domain is never restored, even if it has no disk, and the checks now
treat a restored domain as a violation.

The tighter rule 37 then objected twice to `unread` 901. The campaign had held a guest at its resume while `drains cancel` waited for that
very commit, and the looser rule had passed this only because some other fault had struck. Holds are now recorded, and excuse a commit
only while they last.

### Domains, read as an adversary

The fault matrix and the simulator had passed. Reading the rules for domains against each other gave four suspicions, and each was
shown on real libvirt. The first three have tests in `tests/e2e/test_domain_copies.py`.

| what happened | why | now |
|---|---|---|
| A domain's destination lost power after the handover, and the restart chose its source. The stale paused copy there was **resumed**, and reported as rebooted | The record named this host, so the copy was forgotten and not ended. The boot then found the domain active | A held copy is ended unless the record is only taking it up again |
| A host came back with an empty `data_dir`, and autostart ran a **second copy** | The guard's notes were on that disk, and libvirt's definitions were not | The notes are in `/etc/libvirt/gangway` |
| `virsh destroy` and `virsh start`, on a source that waited for its move's outcome, ran a **second copy** | The domain kept its permit | A hold withdraws the permit. libvirt heeds the hook only once it has been restarted or reloaded |
| A suspended domain could not move again after one abort, and the drain kept trying | QEMU does not migrate a guest that a migration has left paused | It is refused at once, with the remedy |

The fault matrix found a fifth. Once a destination's QEMU had died, its pages were dropped, so each offer failed its check and was repeated under
new fingerprints. For up to 100 ms the same pages crossed again and again, uncounted. The destination now takes no offer after a dropped write.

No way was found to change a byte unseen. The matrix also passed, in 20 cases, with two faults that it does not have: a stopped daemon, and
a libvirtd that is stopped for longer than a call's timeout.

**Still open.** When a destination's QEMU dies, the replies that are already queued for it name bases in its memory. They are thrown away and
pulled again, which is reported as `lacked_bases` (1,213 pages in one run). The matrix kills QEMU without telling the lab, so the audit
allows nothing for that failure, and such a case may fail its count of bytes. Reading the bases from the vault would avoid the second crossing.

**Campaigns**, on a loaded machine, with no violation but the two of rule 37 above: `slow` 901 and 902 (56 redirects), `commits` 901, `unread` 901
and 902, `holders` 904, `real` 901, `real-commits` and `starts` 901 and 903.

## The check after the clean-up

A new checker, who did not read `src/`, listed the promises afresh and added rules 50 to 56. Each of the twelve kinds of campaign then ran
once at each of two commits, at loads of 25 to 120 on 32 cores. No rule was loosened.

| commit | seeds | drains | faults | commits | aborts | restarts | objections |
|---|---|---|---|---|---|---|---|
| `f446195` | 11001 to 11012 | 123 | 321 | 1,045 | 441 | 793 | none |
| `9ef4a86` | 12001 to 12012 | 116 | 295 | 956 | 413 | 634 | five |

No guest was corrupted, lost or doubled, and no second passed the cap. **One objection is Gangway's fault.** In `small` 12008, with no fault
during the drain, 31 pages crossed twice. The drain was cancelled, and 0.14 s after a move's abort its destination found a base missing and
pulled them again. The report counted them as `lacked_bases`, which is said to need a failure. Two more cancelled moves did the same, in drains with faults.
That is 3 of about 170 cancelled moves, against none of 177 at `f446195`. But 58 or 59 quick cancellations at each commit showed nothing, so it may not be new.

The other four are gaps in the checker. Those rules are unchanged, and may object again.

| campaign | rule | what happened |
|---|---|---|
| `real` 12001 | 14 | A domain was exported before its drain erased the image. The witness hashes firmware too, and the export has only RAM, so they cannot match. By hand, another domain's export equalled its QEMU's RAM |
| `holders` 12005 | 11 | A guest was created on a host that had just lost power, and was "rebooted" elsewhere. The rule does not take a first start for a reboot |
| `large` 12010 | 11 | The destination lost power 0.36 s after the handover, before the guest had logged there. It went on from its paused instance, as reported, but the rule looks for that line |
| `writers` 12011 | 8 | The campaign itself held the guest for 5.4 s of a pause of 6 s |

**The record cannot judge** a domain's exported image, speed, KVM, hostile hosts, a wrong store, hooks, autostart, or what others do with `virsh`.
[The list](../tests/checker/PROMISES.md#promised-but-not-checked-here) has the rest.

**Changed tests.** The year's later changes and the earlier latch of `ManyHosts.ClaimTheSamePagesAtTheSameMoment` were accepted. With either latch one host
won all 1,000 pages in each of 16 runs, so that test was not seen to split claims. The rewritten test of a silent socket had become weaker: its large message was
refused for its size, and tried no deadline. It now fills the listener's queue.

One way for those 31 pages to cross twice was then closed: the destination's instance could die between the look at its health and the decoding of a reply. Such a reply is now decoded
again, from the vault. **We have not shown that this was the cause.** No test forces that order of events, and the campaigns were not repeated.
