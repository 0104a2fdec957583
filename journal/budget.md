# A grant counts until a second after it is acknowledged

**Problem.** No second may hold more than the cap, and the drain should use nearly all of it. A sender
uses a grant some time after it gets it, and the kernel sends the bytes some time after that.

**Options**, compared on paper.

- *Rates leased to each move.* A move that is hashing or waiting for a neighbour wastes its lease.
- *Byte grants that expire after `e`.* A second can then hold `rate × (1 + e)`. An expiry of 10 ms costs
  1% and is missed all the time on a busy host; one of 100 ms costs 10%. Neither covers bytes that sit
  in a socket during a partition.
- *Byte grants that stay counted until acknowledged*, and for a second after. The bound holds for any
  delay, and the cost is only what is really outstanding: about one grant, 3 ms.

The third was built. On the first run of `standard` the fullest second was 0.996 of the cap, and the
uplinks ran at 99% whenever there was something to send.

A window alone would let a second's worth go at the speed of the link and then nothing for the rest of
it, which a paused guest would meet. A token bucket with 12 ms of burst spreads the grants.

A sender asks only its own lead, which asks the other rack's. Asking both directly would need a
connection from every sender to every lead, and the source's lead would not know whether its uplink is
idle for want of moves or because the other end is full, which is what admission needs to know.

## A frozen lead

A lead that is stopped is given up after 2 to 2.25 s. Its hosts dial it once more, for 0.5 s, so that one broken
connection deposes nobody. Its successor then waited 1.35 s more, in case it had been confirmed a moment before.

| | why not |
|---|---|
| give up sooner, or do not dial again | leads that are only busy would be replaced |
| shorter confirmations | every hiccup of the store would stop all grants |
| record each confirmation in the store | grants would wait for its disks all the time |
| **a challenge** | chosen |

During a drain, a host whose lead has been silent for 1 s writes a challenge to the ledger. A lead cannot be
confirmed without removing it. So if the same challenge still stands when the lead is replaced, the 1.35 s count from
the challenge, and have passed. No timeout changed, and a needless challenge costs two writes.

24 guests of 48 MiB from six hosts to six at 400 Mbps, with `pause` of a `rack-lead` at 40%; the two programs
alternately, on a busy machine. Every audit passed, and no second held more than 0.997 of the cap.

| longest time in which no page arrived | before | after |
|---|---|---|
| the source's lead, five runs each | 3.7 to 4.0 s | 2.6 to 2.9 s |
| the destination's, six and twelve runs | 3.5 to 3.8 s | 2.2 to 3.3 s; once 5.2 |
| the whole drain, in the last five pairs | 16.0 to 16.5 s | 15.1 to 15.3 s |

At a load average over 40, two drains with the challenge took about 40 s. The one whose logs were kept, which is the one
with 5.2 s, had slowed before its fault. The figures near 2.2 s are too good: no lead can have granted by then, so
a batch that was already on its way must have cut the stall in two.

**A destination's lead still costs over 3 s.** By reading: the source's lead dials the frozen one for a second before
it asks the ledger again, which ends at 3.1 to 3.35 s. Cutting that dial short would gain little. The frozen host
also had a share of the index, and the new lead gives its hosts 0.3 s to join before it divides that again, which ends
at 2.85 to 3.1 s. Only a shorter `failure_timeout` would bring it well under.

**What checks it.** Some 700 of 3,000 simulated runs had a challenge, and none passed a cap. But neither did 2,000
in which a lead was let ignore challenges, so for that rule the check is `ServiceTest`, on real etcd.

## The reserve on a very thin cap

One simulated run in 55,000, at `2a41d44`, put 250,042 bytes into a rack in a second, under a cap of 250,000. Six guests were
being restored there at once, after three losses of power. Grants were held to three quarters of the cap, so we take it that handshakes and the
ledger's answers used more than the quarter that was kept for them; we did not count them. Hosts now ask the ledger more than they did, for
permissions and keys. The reserve is now a third. That changes only caps under 4 Mbps. The reserve remains an estimate and not a bound, as
the guarantees say.

## Calls to the ledger need grants

An independent review passed the cap with no fault, in a rack of 32 hosts and 640 guests: by 7.1% at 100 Mbps, with two drains.
When one drain ended, every host asked for all its guests' records at once. The reserve was meant for such calls, and none of our
benchmarks had 20 residents on a host. We then went through all traffic that had no grant.

| traffic | grew with guests | from all hosts at once | now |
|---|---|---|---|
| a host's assignments: every 3 s in a drain, twice at its end, once for each image that is read | yes | yes | waits for a grant |
| the drain's permissions, which list the rack's hosts; its vault key | no | yes | waits |
| a restarted daemon's question about each of its guests | yes | in an upgrade | waits; it dials the leader before it joins |
| the coordinator's survey, and its count of resends | yes | no | announced first, and waits |
| a move's own calls | with the open moves | no | charged by size at both racks. It was a flat 8 KiB at the source only |
| check-ins | no | if they had started together | charged, and spread at random. They do not wait, since a wrong store must be disputed in time |
| elections | no | when the leader is lost, and grants have stopped | charged |
| orders and reports between the coordinator and a leader | bounded | no | charged, as before |

| option | why not |
|---|---|
| a larger reserve | it would have to grow with the rack, and every drain would pay for it |
| charge the calls afterwards | the second before a burst is already full |
| spread the calls at the drain's end | it mends one of the rows above |
| the control host asks the rack's leader for a grant | that question crosses the core too |
| the leader relays the ledger's answers | any host can be the leader, so it is not trusted with them |
| **the host gets a grant from its leader, and tells the control host its size** | chosen |

A host does not know the size of a reply, so it allows a little more than the last reply of that kind. A larger one is withheld, and the
call is repeated. Every call was already safe to repeat.

A leader that cannot grant lets the calls pass, since a rack needs the ledger to recover, and no pages cross meanwhile.

When a drain ended, its rack went back to the default cap at once, which may be far higher. The calls that followed fell into the
same second as the drain's last pages. The leader now keeps the lower cap for one more second.

The fullest second, as a share of the cap. One run each, on a busy machine:

| workload | before | after |
|---|---|---|
| the review's two drains, at 100 Mbps, 400 Mbps and 1 Gbps | 1.071, 1.016, 1.003 | 0.985, 0.995, 0.996 |
| its one drain, at 100 Mbps | 1.027 | 0.985 |
| `full-racks`, seeds 1 to 3 | 0.993 (seed 1) | 0.983, 0.984, 0.984 |
| the same while three more drains end (`bench/full_racks.py`) | | 0.985, 0.984, 0.984 |
| `test_full_racks.py`, at 2 Mbps | 1.68 | under 1 |

**The price** is about 1% of a cap of 100 Mbps in such a rack, and 0.1% of 1 Gbps. The calls used to live in the reserve, and are now
paid for beside it. The reserve could shrink, but only after a long campaign of the simulator at its thin caps. The drains were not timed on an idle machine.

## Grants on a thin cap

Eight small domains at 25 Mbps failed the audit's allowance for headers and control messages in two runs, by 0.3 and 1.0 MB of about 11.
Our first guess was the firmware in each device state. With that gone, a run still used 99.4% of the allowance. A capture on the uplink then showed
4.5 MB between the two racks' leaders: about 320 bytes for each grant, and a grant of 3 ms was only 9 kB.

| one run each | outside the pages, MB | allowed | the drain, s | worst pause, ms |
|---|---|---|---|---|
| grants of 3 ms | 11.25 | 11.31 | 46.6 | 113 |
| **up to 6 ms, while that is under 32 KiB** | 10.00 | 11.33 | 45.8 | 111 |

Nothing changes below about 12 Mbps or above 87. Longer grants would save more, but a paused guest waits behind one at each message. They were not tried.

## How a host uses its share

Each copy of a call to the ledger needs a grant, or room in its host's share, which includes handshakes. Handovers, elections and check-ins go first, and a third is theirs alone. Small calls use another third first.
Beyond that, calls use the share only while they get no grant. A request that is larger than the share leaves slowly, and such a reply comes in pieces. A host's list of guests crosses again only if it has changed.

## What a grant's own messages are charged

Each grant was charged 400 bytes each way. Once releases rode with the next ask they cost about half of that, and the rest was lost to pages. At a full rack's lowest cap, 7 Mbps, 52.1% can be granted, and each grant is 8 KiB.
The fullest second of three then had 49.5 to 50.2% of the cap, in four samples. With fees that follow the kernel's count for the leaders' connection it has 51.3 to 51.8%.
Larger grants would save more, but a paused guest would wait for each. Raising the lowest cap would refuse commands that release 0.2.0 accepts.

## Bytes that queue in sockets

On [separate machines](separate-machines.md#twenty-domains-a-host) a full uplink carried 94% of its cap. The receiving rack's budget was the one that ran out: 3 to 5% of it was held, and 2% more was charged for overdue bytes.
**A wrong guess: that those were retransmissions.** TCP sent only 0.02% of its segments again. A move got several frames' grants at once, and they waited in its sockets.

The settings took turns of 4 s within one drain at 4.7 Gbps. Each figure is a share of the budget, as the mean of 12 to 15 seconds.

| | granted | held | charged | no ask waited |
|---|---|---|---|---|
| before | 88.3% | 5.4% | 2.4% | 18% |
| a grant is released in parts | 93.0% | 3.7% | 2.0% | 5% |
| **and a move holds only about 15 ms of its own speed** | 94.6% | 2.3% | 0.3% | 15% |
| and no grants in stock, each of 300 kB at most | 87.2% | 1.9% | 0.3% | 51% |
| in parts, with no stock, and a bucket that fills 5% faster | 92.6% | 3.5% | 1.9% | 10% |

The kept limit grows with the uplink's idle share and with the asks' travel, so that it leaves a long path or an ample cap alone. With it, a calm stretch on other machines had 98% granted.
A tighter limit, a faster bucket and no stock were tried again there, and none stood out from the noise: 90 to 94% over the whole drain, against 93%. No whole drain was timed with and without the limit on the same machines.
