# Forecasts that can be believed

**Problem.** The progress line divided the planned bytes that were left by the cap, and took each open move to be half done. On a
stalled drain it said "about 25.5 s left" for 100 s. It also counted each aborted attempt of a guest of 32 GiB as 35 GB "saved". And a guest
whose pause could never fit was tried eight times, over minutes, before it was refused.

## During the drain

Each source now tells its lead what share of a guest's pages is still to be offered. That gives the time that the rest would take if the plan
were right. The forecast divides this by the *pace*: how fast that time has been falling, over about the last third of the drain.

| option, compared on paper | why not |
|---|---|
| divide by the uplink's recent rate | a writer that never converges keeps the uplink busy and makes no progress. It also misses pages that compress better than planned |
| extrapolate each move, and take the latest | a move that waits for the uplink now is faster later, so it is far too high until the end |
| **the pace of the planned work** | chosen: one figure corrects for compression, slow hosts and shared uplinks alike |

A drain that stands still says at least as long as it has stood. Only committed moves count as savings.

One run each at `41d3d34`, on an idle machine with 32 cores; `true-size` at about `6c13be6` on 25 separate machines, and `incompressible` at `b3b7a1a` on a busy one. The aims are 20% for
the plan and 10% half way.

| | took, s | the plan | after a quarter | half way |
|---|---|---|---|---|
| `true-size` | 77.5 | -7% | -3% | -3% |
| `giant` | 30.2 | +2% | -1% | +2% |
| `standard` | 36.3 | -3% | 0% | 0% |
| `wide` | 51.6 | -4% | +1% | 0% |
| `incompressible` | 29.3 | +3% | -10% | -2% |
| `nothing-shared` | 35.8 | 0% | 0% | 0% |
| `funnel` | 26.9 | -4% | -3% | -2% |
| `clones` | 31.2 | -14% | -10% | -4% |
| `writers` | 22.9 | -8% | -17% | **-13%** |
| `busy-hosts` | 42.6 | -12% | -13% | **-13%** |
| `deep` | 43.1 | **-88%** | -49% | -3% |

**The misses.** `busy-hosts` filled its cap until just past half way, and then ran at two thirds of it for 15 s. That machine did the same in `deep`
after the same amount had been written, so its disk is suspected. No forecast could have seen it. In `writers` the plan underrates the rounds of the guests that have yet to
move. The same made `deep` say 44 s half way through 73, in a run on an overloaded machine.

**A wrong guess: that one pace is enough.** On 110 machines `terabyte` said "under 1 s left" for its last 14 s. A few slow moves had little left against the cap, and the
pace still remembered a full uplink. So the rejected option came back for the end: while an uplink has room, the forecast is no shorter than any of its moves at that move's own
average speed. That run's plan said 82 s of 111, and half way it said 88: both misses, caused by [its tail](admission.md#a-rack-of-32-hosts).

**The plan does not know `deep`.** Its limit is one disk and one memory bus that seven hosts share, and no host can know that without loading all of them at
once. A trial of that kind before each drain was rejected: it would delay the first byte of every drain, to correct a figure that the pace corrects anyway. Taking
each host at its word (30 MB/s for each core) was rejected by arithmetic: it gives about 11 s for `deep`, and 60 s for `busy-hosts`, which needs 37. So the plan takes hosts to be up to four times
as fast as they say. When hosts that are no faster than they say would be the limit, the dry run says so, and gives that time too.

## Real memory

The plan was up to 90% too long for real memory, for two reasons. It left out [similar pages](similarity.md), which save 10 to 50%. And it compressed 128 scattered pages,
which on five guests of the corpus left 5 to 31% more than the same memory does in the order in which a move sends it.

| option | why not |
|---|---|
| one saving for all real memory | PostgreSQL saves 0.50 and Redis 0.11, so no figure is within 25% of both |
| bases from a sample of the guest | a page has one or two near twins, and a sample has almost none of them |
| a trial during the survey | it must read up to 1 GiB of each guest, and the drain's first byte would wait for that |
| **a trial in the background, between drains** | chosen |

A trial indexes up to 1 GiB of a guest as a move does, and compresses a sixteenth of that with and without bases. It runs at the lowest priority when a guest
starts or a drain has ended, and again at intervals that double from 20 s to an hour. Memory that gains under 4% from more effort on a small sample gets no trial, so the plans for emulated guests are as before.

One run each on a busy machine, from just before `2fef98a` to `0119c12`. The corpus was built anew with one guest of each kind; its `jvm` guest crashed, and is missing.

| guests | cap | the plan: MiB, s | the drain: MiB, s | the plan's time is |
|---|---|---|---|---|
| five of the corpus | 100 Mbps | 1,242, 106.6 | 1,088, 100.5 | +6% |
| `postgres` alone | 100 Mbps | 239, 20.7 | 204, 18.1 | +15% |
| `redis` alone | 100 Mbps | 359, 31.0 | 326, 29.1 | +6% |
| six busy libvirt domains of 256 MiB | 50 Mbps | 124, 21.7 | 120, 28.0 | -23% |

With the scattered sample and no saving, the first row's plan had 1,790 MiB, which is 153 s.

**A wrong guess:** that a trial could give up, as a move does, after 32 MiB that saved nothing. Two of the five guests begin with such memory.

**Not covered.** A drain that starts before a guest's first trial gets the old, long forecast. Bases in other guests are left out, which matters for small guests. Of a guest
above 1 GiB each trial sees one part; that has not been measured. And hosts stop looking for similar pages when the cap is not the limit, so the plan is then shorter still than the drain.

## A guest that cannot meet its pause

The survey asks each host for the shortest pause that each guest could have. A guest that is over its limit is named by the dry run, and is not tried. The
prediction rests on a timed sample, which an overloaded host would spoil. So the host is asked again every 3 s, and the guest is refused only after 15 s of the same answer.

The first version timed a sample of every guest, 16 MiB each. For `wide` that was all 20 GiB, before the first byte. Now only a guest that must be read in full is timed.

## Domains, where hosts are the limit

**Problem.** The plan knew only bytes. It said 0.4 s for 160 tiny domains that took 11 s, and "383 ms left" with 85 s to go. It also ignored a group's `--max-moving`.

| option | result |
|---|---|
| learn a factor from the last drains | rejected on paper: the first drain has none, and one drain with a slow host would make `--deadline` refuse the next |
| a trial move before the drain | rejected on paper: it delays every drain by a second |
| **the longest of several queues** | chosen: each uplink, each set of cores, each host's moves, and each group with a limit. The plan and the progress line share that code |

A domain's move has a fixed cost of 1.1 core seconds, with libvirt's and QEMU's share: 160 tiny domains used 179. Hosts name their cores by the kernel's boot id and their affinity,
so containers that share a machine count them once.

**A wrong guess: that a drain uses all cores.** With that guess and 0.9 core seconds, one run each at `1c969be0` gave:

| | took, s | the plan | half way |
|---|---|---|---|
| `tiny-160` | 7.7 | 4.6 | 7.0 |
| `domains`, 20 Gbps | 14.1 | 8.7 | 17.8 |
| `domains`, 2 Gbps | 46.0 | 47.9 | 45.7 |
| 24 small guests, 2 Gbps | 5.2 | 2.6 | 4.2 |
| the same, 500 Mbps | 6.9 | 10.1 | 6.7 |

Between a quarter and a third of the cores were idle in the first two, so the plan now counts on 72%. Those two rows were used for the fit, and so do not test it.
The last two rows still miss the aim of 25%.

## What hosts measure

- Each host tells the survey how many of its cores were idle. The plan counts on those, but on no less than 40% of all.
- The progress line adds the *tail*, from a move's last cold page to its commit, as this drain has shown it.
- Moves that share their cores count as one in "the slowest move". Each had been judged as if it could never get faster.
- An undisturbed drain that was short of cores corrects the costs for the term's later plans, by half of its error. No run has measured what that gains. **A first drain still has the constants of `host_load.cc`.**

These were timed only together, on an idle machine of 32 cores. Each figure is one run, and the runs of a row differ in [their admission](overload.md#counting-idle-cores).

| | took, s | the plan | half way |
|---|---|---|---|
| `tiny-160` | 7.7, 7.6, 7.8, 7.8 | 7.7 | 7.7, 7.5, 7.0, 7.4 |
| `domains`, 20 Gbps | 12.4, 12.2, 12.4 | 12.0 | 12.2, 11.1, **10.1** |
| 24 small guests, 2 Gbps | 4.4 | **2.7** | 4.2 |
| the same, 500 Mbps | 6.4 | **9.7** | 6.9 |
| `starved` | 17.5, 17.5, 16.5 | **3.3** | 16.3, 17.2, 15.8 |

The one miss half way had no limit on a host's large moves, which is not what ships. The plan knows no quota, and expects too many bytes of guests that booted seconds ago.
**A wrong guess** was that their compression trials were only too old. Trying again every 2 s while a guest boots ("Forecast by the cores, tails and costs that are measured", `cc62adb8`) gave 9.7 s in place of 10.1, and was removed.

## Pages that do not cross

**Problem.** The plan said 4.1 s for a staged drain of `domains` that took 12.9 to 14.9. Each end was charged 8.3 core seconds for each GB sent, and only 1.25 for each GB in use.
One unstaged scenario had fixed the sum of those two, and nothing their ratio. [The profile](cpu-for-each-byte.md) shows that most work goes by the memory: copies, hashes, QEMU's stream and first touch.

A domain's ends are now charged 3.5 core seconds for each GB sent, and 3.5 for each GB in use. Its destination pays 4 more for each staged GB, which it must read, decrypt and decompress.
Emulated guests keep their costs, apart from that last one. These figures were fitted by hand to the earlier runs on an idle machine of 32 cores, and to [the profile of a staged drain](staging.md#the-roofline).

| `domains` | took, s | the old plan | the new, by arithmetic |
|---|---|---|---|
| unstaged, 20 Gbps | 12.4, 12.2, 12.4 | 12.0 | 12.0 |
| staged, 1 Gbps | 14.5, 14.9, 12.9 | 4.1 | 13.1; 8.9 without the cost of staged pages |

Both rows were used for the fit, and so do not test it. The plan still knows no disk's speed.
