# A pause that bypasses a late dedup server

**Problem.** In racks of 32, 11% of pauses were cancelled at `b2a3326a`, and 4.5% at `02add74b`. A pause claims its last pages at every host of the rack, and waits for the slowest.
It may not simply pull them: a slow host has not failed, so no page may cross twice.

The logs of the second run show who was slow. Two short rounds within 0.25 s of each other had lengths that were correlated like this:

| the two moves share | nothing | the source rack | the source | the destination rack | the destination |
|---|---|---|---|---|---|
| correlation of the logarithms | 0.04 | 0.06 | 0.13 | 0.24 | 0.35 |

## What a pause waited for

| third host | now |
|---|---|
| every dedup server | any one can be bypassed |
| every host, whenever a holder lacked a page | only after a failure |
| a slow holder's neighbours, which were asked first | a domain asks the holder |
| both leaders, once its grant was 150 ms old | it asks for the next one ahead, every 75 ms |
| the holder of a page that has crossed already | still: it may have the only copy |
| the store | still: 10 ms at the median, and 33 ms for the slowest 1% |
| mirrors | never did, for a domain |

## The designs

**Bypass** (chosen). A claim is the agreement of the page's server and one other host. A bypass is the agreement of all hosts but the server. Any two of those have a host in common.
The other host of a claim is the claimant, so ordinary claims stay as they were. Only a server's claims at its own shards need a witness: one more message in a round, and 5 to 11 bytes for one claimed page in 32.
A pause begins a bypass after 10 ms if one server is missing, and after 40 ms if several are. Those two times were not tuned. `src/dedup/bypass.h` has the rules.

**Four servers in a rack** (`bench/variants/four-dedup-servers.patch`). Fewer hosts can then hold a pause up. But each has eight times the index and its claims, and a stall of one of them still cancels every pause of the rack.

`gangway-sim --bystanders` moves 100 domains into 32 hosts. Each host stalls for 200 to 500 ms now and then, the destinations and the leader too. A tenth of the written pages are shared.
With a stall every 10 s, some host is stalled two thirds of the time. Each figure is of 2,400 moves, or 1,600 in the last column.

| | cancelled, a stall every 10 s | drains, s | every 20 s |
|---|---|---|---|
| before | 7.4% | 35.4 | 3.4% |
| all changes of this page but the bypass | 8.3% | 40.9 | |
| those, with four servers | 3.8% | 28.1 | |
| the bypass, but a miss still asks every neighbour | 3.5% | 33.5 | |
| **all** | **2.0%** | 31.9 | **1.1%** |

One stall often strikes several pauses, so the first two rows do not differ beyond chance. In the last row one domain of the 2,400 did not move.
The drains are shortest with four servers, since rounds meet fewer stalls. The simulator charges a server nothing for its claims, and at full size those loops are already up to 90% busy.

**The aim of 1% is missed in this scene.** Of 26 cancelled pauses that we examined, 17 met two stalls or more, 3 a stall of their destination, 3 one of the leader, and 3 one of another host.

| not built | why |
|---|---|
| Three servers for each shard, and a majority | It would survive most double stalls. But it triples the index, and twins that claim the same page split the votes |
| A witness for every claim, and not only for a server's own | It would survive them too, unless a host stalls with its witness. Every page would be claimed twice and remembered twice. It is the next step, if double stalls prove common |
| One server for all pauses | Every other claim would have to pass it too |
| Bypass in the last rounds as well | A round that waits for a stalled host keeps its pause from beginning just then, when the next stall would be the second |

In a rack of two there is no bypass. Its only witness would hold up all pages whenever it was late, and not just half.

## A miss asked every neighbour

**A wrong guess:** we thought that claims were the whole problem. In a real drain of 11 domains, 7 pauses also met a page that had been claimed in a round and overwritten before its pull.
Each then asked every neighbour, and would have waited for the very host that it had bypassed.

Unless something has failed, a crossed page is with the host that the index names, or a bypass has left its promises. So an urgent offer now claims again at once.
The cost: after a restart of the holder, such a page may cross again although a mirror has it. It is counted.

Asking all others while a holder is late gained nothing: 1.3% were cancelled with it and without, of 3,200 moves in an earlier form of the scene. It is `bench/variants/race-a-late-holder.patch`.

## Waiting for quick rounds

At `02add74b` the last round foretold the pause well:

| the last round, ms | under 50 | to 75 | to 105 | to 150 | to 250 | longer |
|---|---|---|---|---|---|---|
| pauses that fitted | 331 | 418 | 354 | 17 | 27 | 4 |
| cancelled | 3 | 6 | 16 | 4 | 15 | 11 |

A move should wait 10 s for a round under about 105 ms. [It gave up after about 3](bugs/rests-that-were-not-taken-end-a-wait.md), and 30 of the 55 cancelled pauses in that table followed.
A second cancellation is dear, since the last stop waits for the end of the drain. So a domain's second stop now waits 10 s more, for three quick rounds in a row.

The cost is a longer wait on hosts that stay slow. Neither that nor the gain was measured apart: `SourceSlowForAWhile` shows only that each rule saves a stop.

## A source that lacks cores

The next drain at full size, with all of the above, cancelled 3.0% of its pauses, and did not finish. One source had 5 of its 8 cores stolen, and 11 of its moves were aborted for late pauses.
Each sent about 100 rounds in vain, so **the longer waits did harm there**. A move rested so that its host would calm down, but another was always in its first pass.

**The rule.** On a source that lacks cores, a move that has had slow rounds for a second, or a late pause, gets the host to itself. Other moves then make no offer of their first pass, and start no round.
That lasts until its pause has ended, for 3 s at most, and three times at most for each pause. A throttled guest neither asks nor waits.

| `SourceWithOneCore`: 16 domains, 24 seeds | left a domain behind | pauses | drain, s |
|---|---|---|---|
| before | 20 | 28 to 46 | 20 to over 200 |
| with the rule | 0 | 16 to 23 | 14 to 28 |

That was measured before a move that is alone got its rests for cores back. In the lab the gain did not show: with a quarter of a core for each source's daemon and a limit of 130 ms, 11 domains took 25 and 30 s with the rule, and 23 to 32 s without.
A destination that lacks cores has no such rule.
