# Simulating the daemons, not their state machines

**The problem.** The plan was a simulator that drives the state machines without I/O: the handover, the
index, the budget. When they were written they came to about 200 lines together. The protocols are in the
coroutines around them: who waits for whom, what a restarted daemon does, when a lead may grant. A
simulator of the state machines alone would have had to rewrite those, and would have tested the rewrite.

**What was built instead.** The shipping libraries are linked against stand-ins for the few files that
touch the world. Each daemon has its own `io_context`; to kill one is never to poll it again. The shipping
code changed in three places, none in behaviour: two files were split and one function moved out of its
header. A seed costs 0.13 to 0.2 s of CPU, so 100,000 take about five CPU-hours; state machines alone
would have been far cheaper. The handover is small enough to explore in full, and is
(2,086,664 states for two moves and two crashes, 110,630 for three moves). That found nothing.

Replay needed two things besides a seeded generator: a heap with fixed addresses, and a fixed seed for
Abseil's hashes, since some tables are ordered or hashed by address.

**What it found**, in code that already drained racks from end to end. None was in a state machine alone.

| seeds that failed | bug |
|---|---|
| 3 of the first 100 | A lead crashed, by a use after free, if a host's connection closed while it waited for its first grant. `spawn` runs a task at once, up to its first wait |
| 55 of 2,000 | The images of a drain's last three seconds were not scrubbed, so a damaged copy stayed damaged |
| 3 of 6,000 | Frames that a restore had mended were not synced |
| 2 of 6,000 | A host back from a loss of power pulled pages again that its mirror had, since the index took "it names you" to mean "yours to bring". If it was back before it was missed, the resend was not counted either |
| 1 of 3,000 | An overrun pause was recorded as a fault, because the destination saw the connection close and aborted first |
| 1 of about 2,000 | A coordinator that was stopped for a while, and not replaced, took every host to be away for good |

The last two were found by other tests at about the same time.

**Where its first demands were more than is promised.** Each is now a stated limit in `docs/guarantees.md`.

- *An exact count of resends, always.* It failed in 12 of 2,000 seeds. In those that we read, a holder and
  its mirror had both lost their record, or were both away at the end. The count is now required to be exact
  unless two hosts of one rack were out, and never too high. Comparing the sources' own counts with the
  vaults' would let the report say when it is incomplete; that is not built.
- *Every drain ends drained.* In 1 of 8,000 seeds, faults made one guest overrun its pause five times, and it
  was refused. For a while the simulator asked again once the faults were over. That limit has since
  [been removed](coordinators.md), and the first drain must succeed.
- *No abort without a fault.* At caps of 2 to 3 Mbps, 5 of 3,000 seeds had a pause overrun behind other
  moves' bytes. That costs a retry and breaks no promise. Only aborts blamed on a fault are forbidden.

**The cap, once.** Of 3,000 seeds at commit 14a4baf, seed 2654 put 379,087 bytes on an uplink in a second, with
a cap of 375,000. Pages alone made 360,000 of those, where the budget grants 337,500, so the likely cause
is retransmission. A sender now charges its overdue bytes again before TCP resends them. That seed then
passed at that commit, which proves little, since any change reshuffles what a seed does.

**A wrong guess.** The simulated disk never wrote back unasked, so a frame that had been rewritten but not
synced looked damaged for ever. It now writes back every 30 s, as a kernel does.

## Planted bugs

`tests/planted/run`, with 300 seeds of the simulator and a few chosen tests of the lab for each bug.

| bug | simulator | lab |
|---|---|---|
| resume on a timeout | caught; so does the exploration | caught: it ran after a later copy had |
| trust a stale digest | caught: the image is not the guest's memory | the drain never ends, so the test fails, but with no violation |
| skip the sweep | caught: likewise | caught: the guest's hashes differ |
| skip a sync | caught at the commit | **missed**, probably because the log's direct writes reach the lab's disk anyway |
| grant a claim twice | caught | caught: 2,048 pages crossed again |
| ignore the cap in the final round | caught | caught: 3.8 times the cap |
| restart without fencing | caught | caught: restarted though its host kept its power |
| hide a resend | caught in one run of two | caught in one run of two; since then a test forces a resend, and catches it |

On the first run the bug in the cap **got past both**: no test had a final round larger than the reserve.
A quarter of the simulator's drains now allow a pause of 5 s, and the lab has a final round of several
seconds. Resends are rare, so the script now gives the simulator the thousand seeds of `make test`.

**The cap, again.** Seed 2158 at commit 7f45a02 put 250,650 bytes into a rack in a second, with a cap of
250,000: four moves opened, with their handshakes and calls to the ledger, while restores filled the cap.
Those ask for no grant, and a tenth of 2 Mbps was too small a reserve. It is now a quarter of caps
below 4 Mbps.

**A drain that never ended** (seed 10317 at 18ff023, 2 Mbps). The likely cause: a host was answering a
restore across the core when its peer died. It owed replies and awaited none, so it never pinged, and its
bytes stayed overdue, and charged every second, for good. A connection with granted bytes in flight now
expects its peer to be alive.

## 100,000 seeds

Seeds 1 to 100,940 at 067b451, on 98 machines: **5 fail**. No guest was corrupted, lost or doubled in any,
and the cap held in all. Nine failed in a run just before, which led to two fixes: a guest whose process
died while it was being restored was given up at once, and the report did not warn of a low count of
resends while a host was still away.

- 18065, 48742, 64819, 70659: one to six resends are not counted. A host that was cut off from its mirror
  kept pages alone, and was away at the tally, or two hosts were mute in turn. This breaks promise 5's
  "each one is counted", and in 18065 the report does not warn of it.
- 84934: a coordinator that had been cut off and replaced answered with an old view of a drain that had
  finished. [Fixed since](coordinators.md).

## A second 100,000

Seeds 100,001 to 200,000 at `749e643`, after sources had begun to keep a record of crossings: two failed.

- 110987: 25 pages reached a host whose sending was cut, and were sent again. The drain counted them as
  `lost_in_flight` and named the rack. The host came back after the count, and mirrored them, while the
  store's outage held up the record of the drain's end; so the audit demanded them as resends. No system
  could meet that: to every live host the run was the same as one in which the pages never arrived, where
  the audit forbids counting them. The audit now does not demand what a named rack kept only after the
  count. The coordinator also counts again if a host comes back during the count.
- 156291: the simulator's own client let a late answer to `start_drain` overwrite the finished drain.

The same seeds at `a4270cd`: one failed, and it was a real bug. In 110610 a guest was being restored while
its image moved to other hosts. The new holder was asked for a frame before it had it, and the old one after
it had given it up, so the image was declared lost. Three earlier crashes had used up the guest's restarts,
and it was stranded with a whole image. That verdict now counts only if the holders did not change meanwhile.
Any change to the program gives a seed another story, so a unit test shows the fix, and not that seed. For
the same reason it proves nothing that the two seeds above pass now.

Seeds 200,001 to 300,800 at `f572f83`: three failed.

- 222295: a mirror synced an image, came back with an old disk, and checked its duties, all before the commit
  landed. The image then had one copy, and nobody knew. A host now checks any image that it is named for and
  did not itself write.
- 227337: as 110987, but the host handed its page to its mirror within milliseconds of the count, before it had
  joined the rack again. A mirror now takes frames only from a host in the lead's view.
- 240109: a new coordinator refused two guests of a group, and closed the drain, 5 ms after it had begun to
  reboot them elsewhere. A refusal must now stand for a second.

The same seeds at `003023c`: one failed. In 266166 a host made a copy and said so, was told to drop it and
did, and was then wanted again. Its first report arrived only now, and made it a holder of nothing. A report
now names the image's `placement`, which grows whenever a copy is taken from a host.

The same seeds at `83d4baf`, and again at `197f956`: none of 100,800 failed. Each of the four runs before had
found one to three failures, most of them new, so more faults of that rarity probably remain.

Seeds 1 to 100,800 at `2439965`: one failed. In 13829 the store had no majority for seven seconds, while restarts of a
group's guests were booked on every host. So one of them was refused, for longer than the second that a refusal must
stand, and its drain ended incomplete. Nothing is now refused for want of room while a restart is booked. The seed tells
the same story up to that refusal, and then passes. At `0c5d39b` none of the 100,800 failed.

## After the short pause

| commit | seeds | failed | causes |
|---|---|---|---|
| `2a41d44` | 55,000 | 4 | Two [gave up a paused instance too early, and one never replaced a full host](commit-after-resume.md). One [passed a very thin cap by 42 bytes](budget.md#the-reserve-on-a-very-thin-cap) |
| `440793c` | 100,800 | 2 | A destination's daemon stopped on an assertion. Its arriving guest had died before the first scan, and the source sent a second `Prepare`. A task group throws its failure only once, so the second call went on as if the guest had started |

With the last one mended, both of its seeds tell the same story up to that point, and then pass. It has no unit test.

At `3245516`, 3 of 100,100 seeds failed. None lost data or ran a guest twice. All three still failed at `bc75d3f`.

- Seed 87729 restarted two guests of one group on the same host. The store did not answer the first restart, so the coordinator dropped its
  reservation, and the write took effect all the same. `vm create` and `vm reboot` had the same fault. A write now keeps its reservation
  until its outcome is known, and `LeaderTerm` learns that by sending the same transaction again. A transaction that only shuts out the first
  would need a record to write to, and a guest that is being created has none.
- Seeds 85109 and 98452 left frames in a log that no image needed. The frames came 60 to 80 ms after the log had been trimmed, and
  `VaultGc` remembered the log as done for those images. It now also remembers how many frames the log had been given.

Each has a direct test, since any later change gives those seeds another story.

## After the third review

Of seeds 1 to 3,000 at `bc35a94`, one failed. In 557 the coordinator had been cut off, and counted a drain's resends 2 ms before it heard from the
source rack again. It named no source to ask, since it took them all for dead, and 32 resends went uncounted. It now leaves out only a source that
its own rack's leader has lost. The price is that the count waits for each source of a rack that really is off.
The seed tells the same story up to the count, and then passes. At `a666106` none of the 3,000 failed.

## After redirects, slow hosts and libvirt

- Seed 10 at `5b5aed4` never reclaimed a log. A host had mirrored two guests' moves, had ceased to hold their images, and then restored those guests.
  As their owner it was told of the images, but not their keys. Its collector could not read them, and so kept the whole log. It now keeps only
  the images that the ledger would let it read, by the ledger's own rule. The seed tells the same story up to that point, and then passes.
- Seed 5202 at `70f37f0` refused a guest for a pause that would have fitted. The first guess was that its source was short of cores. In fact a stopped
  daemon and then a partition had each made a pause late. The destination had not answered, which the source took for a slow read of all memory,
  and two such reads are held against a guest for a minute. The destination now says for how long it had read. That seed has another story by now,
  and the direct test shows only that a slow destination is still noticed. A host that is stopped in the middle of its read, in two pauses of one move, still gets its guest refused.

## 100,800 seeds at `f446195`

Four failed: one of 76,800 ordinary seeds, none of 19,200 with domains, and three of 4,800 with lasting faults. None lost, doubled or changed a guest.

- In seed 1046058 the coordinator had aborted a move, and the source's one question about that got no answer. The move then stayed open at its source until the drain gave up.
  The source now asks until it knows, and a direct test shows that. That move's destination also left an offer unanswered for two minutes after the faults had ended. **Explained later:** a neighbour
  refused the aborted move's fetch, which was [repeated for ever](bugs/aborted-moves-run-on.md).
- **Mended later:** in seeds 1039211, 1089053 and 1089329, with `--stalls`, a destination's threads hang for good, and the drain had not given up after 123 s. In each, a mirror's call timed out at 60 s.
  What followed was [counted as progress](bugs/drain-outlasts-its-limit-on-a-hung-mirror.md). Since the fix, about 1,200 runs that all had this fault have passed.

## After the shared index, the bypass and the new count of resends

| commit | new seeds | failed |
|---|---|---|
| `7dc699fc` | 1,020, in 15 workloads | 0 |
| `acb7f2e1` | 2,560, in 16 workloads, and 30 for each of 21 scripted cases | 0 |

That is too few to rule out a fault of one run in a thousand. One such was [found just before](bugs/resends-of-an-off-rack-replica-are-not-counted.md).
