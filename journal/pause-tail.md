# The pause's tail: the store's disk

**Problem.** On an idle machine the median pause of `standard` was 13 ms, and the worst was over 200 ms in two runs of three. We
suspected etcd's disk, and had not shown it.

## The cause

`standard` ran at bc75d3f, alternately as it is and with the three control hosts' folders on a tmpfs. Beside each run an unrelated
process wrote 500 bytes to the machine's disk every 20 ms, and timed its `fdatasync`.

| etcd is on | worst pause, ms | of which the handover | the outside process's worst sync, ms |
|---|---|---|---|
| the disk that all hosts share | 262, 172, 59 | 255, 162, 12 | 302, 175, 117 |
| a tmpfs | 63, 66, 22 | 8, 8, 11 | 51, 441, 40 |

Every pause over 100 ms was spent in the handover, which is one transaction of etcd. Those pauses came with a stall of the whole disk,
and a stall of 441 ms lengthened no pause when etcd was elsewhere. In the lab all three members share one disk with every vault, so no
majority escapes a stall. Control hosts with disks of their own do not have that cause.

We did not make the tmpfs the lab's default. It would meet the aim of 100 ms by leaving out a sync that every real handover makes. So
**on one machine the worst pause is still the disk's worst sync**, and the aim is missed whenever that disk stalls.

## One control host with a slow disk

A transaction waits for the leader's disk, for the faster follower's, and for that of the member that was asked. etcd replaces a leader
only when its syncs take longer than an election's timeout of 500 ms. A disk that is merely slow therefore lengthened every pause, for good.

- Each supervisor times a sync twice a second. A leader whose last three took over 10 ms, and four times as long as a follower's, hands
  the lead to that follower. When all disks are slow, nothing happens.
- Clients ask the leader, and no longer the member on their own host. The leader is in every transaction's path anyway.

Median pauses of 24 small guests, in ms, starting 3 s after the disk became slow. Both versions ran side by side on a busy machine.

| | before | after |
|---|---|---|
| the leader's syncs take 80 ms | 179, 182, 281 | 27, 28, 52 |
| a follower's take 80 ms | 42, 42, 26 | 54, 42, 27 |
| a follower's take 30 ms | **146**, 26, 30, 38 | 26, 27, 32, 39 |

**A wrong guess:** we expected the slower follower to do more harm. But a host turns to another control host after 100 ms, so only
a follower that answers a little sooner than that keeps its callers, and only those that had chosen it.

## Linux guests and similar pages

Their pauses had seemed to grow when the search for similar pages came in. With that search taken out, 24 busy guests at 2 Gbps paused for
104, 75 and 68 ms at the median, against 69, 75 and 64 with it. So the search is not the cause. In the longest pauses, about 300 final
pages took over 100 ms to send, on a machine whose cores the guests fill. We have not found where they wait.
