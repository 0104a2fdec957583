# The last percents of an uplink

**The problem.** On separate machines a busy uplink carried 91 to 94% of its cap. A grant counts until a second after its delivery, and the leaders saw each as held for 40 to 60 ms.
And each MiB cost six messages, which at 80 Gbps is 10,000 grants a second on one leader's loop.

**The roofline.** If bytes are on their way for a time *h* between the moment that they are allowed and their acknowledgement, no rule that is safe for any delay carries more than 1 / (1 + *h*) of the cap, less the reserve of 0.3%.

## What changed

| change | why |
|---|---|
| A release says when its bytes were delivered, and travels with the next ask | Its wait no longer counts, and two of the six messages go |
| The leader takes out the time that a release has spent in queues, by comparing it with the quickest of late | Alone, 0.1 to 0.5 points on long paths |
| A grant that was not used is refunded | It used to count for a second as if it had crossed |
| On a full uplink a sender asks ahead for the time that its asks travel, but not for their time in the queue | It used to stop asking ahead at 95%, and so fall below that again |
| An ask is for up to 0.5 ms of a full uplink, or 3 ms of one with room | At most about 2,000 grants a second |

Only the second was measured alone.

## What grants cost

`bench-grants GBPS HOSTS` runs two leaders and the senders as three processes on loopback, with real TLS and no pages. One run each, on three cores of a busy machine.

| cap, hosts | granted, Gbps | cores at the source's leader | at the destination's | at all senders |
|---|---|---|---|---|
| 80 Gbps, 32 | 79.4 | 0.31 | 0.23 | 0.38 |
| 25 Gbps, 32 | 24.8 | 0.40 | 0.30 | 0.37 |
| 25 Gbps, 1 | 24.9 | 0.28 | 0.23 | 0.25 |

In the simulator a drain's first second lost 0.02 s of the cap, or 0.09 s on long paths. The write of a sender's first limit added about 0.01 s to that.

## Grants against leased rates

`gangway-sim --case FullUplink --seed N`, for 1 to 24: four hosts with two moves each. The figure is the share of the cap that crossed in 4 s of virtual time. One run each, into one rack or two.
On a long path each message takes 1 to 10 ms. A move that *rests* sends nothing for half of the time, in spells of 20 to 300 ms.

The leases are `bench/variants/leased-rates.patch`. Each host keeps the same rule as a leader, for a rate that is divided anew every 20 or 100 ms. Hosts that waited share what the others leave.
That model flatters them: their messages cost no bytes, no leader fails, nobody is urgent, and the receiving racks have no other senders.

| | grants before | grants now | leases, 20 ms | leases, 100 ms |
|---|---|---|---|---|
| 200 Mbps | 98.7, 98.8 | 98.8, 98.9 | 98.4, 98.4 | 98.4, 98.4 |
| 4.7 Gbps | 99.2, 99.1 | 99.3, 99.5 | 99.2 | 99.2 |
| 200 Mbps, long paths | 95.5, 96.8 | 95.9, 97.0 | 97.5, 97.5 | 97.5, 97.5 |
| 1.2 Gbps, long paths | 95.7, 97.0 | 96.1, 96.9 | 98.5, 98.5 | 98.7, 98.8 |
| 4.7 Gbps, long paths | 95.5, 90.7 | 96.1, 97.4 | 98.3, 98.3 | 98.3, 98.3 |
| 4.7 Gbps, moves rest | | 99.4, 98.7 | 94.9, 95.5 | 89.3, 91.8 |
| the same, long paths | | 93.0, 94.8 | 87.1, 86.4 | 91.2, 89.8 |

Under the lower caps a rest changed little for either, since a move's queued frames outlast it.

**Grants stay.** Leases win up to 2.6 points when paths are long and no sender ever stops. They lose 2 to 10 when senders do stop, since a rate that one host has left unused is gone. Real moves stop all the time, for their destinations and their pauses.

**A wrong guess:** that late releases were most of the loss. On the long paths they were about a tenth of it. The rest is the grant's own way to the sender, which is two hops from the receiving rack's leader, and the data's.
Granting ahead, for a later moment, would hide the first. It was not built: a paused guest would find the next milliseconds promised already.
