# A member of the store that returns is sent the same append dozens of times
Cause: store. State: fixed.

**Found by.** CI, where `test_a_member_gets_a_log_far_larger_than_the_database_within_the_reserve` waited 60 s in vain.

**How it showed.** A member in a rack had missed 6 MB of the log. In 3 of 10 runs it was sent 30, 44 and 69 MB, and needed 29 to 67 s in place of 6. Meanwhile the store had no member to spare.

**What caused it.** Until a follower answers its first append, of up to 1 MiB, etcd queues another copy for each heartbeat that the follower answers. The least room holds little more than one append.
So a few other bytes made the first one wait for the next window. Heartbeats have [a lane of their own](short-absence-of-a-member-passes-the-cap.md), and 22 of them overtook it in that time. Each copy then took a whole window.

**What was weighed.**

| option | result |
|---|---|
| In a connection's first 3 s, heartbeats wait behind an append | 47 of 50 runs took under 10 s, but one took 50 s and one over 80. An append can pass through one relay and the heartbeats through the other. By etcd's rules, a follower that stalls causes copies too |
| Close any connection that has a long queue | A large log or a snapshot would never finish |
| Half as many heartbeats | It only halves the waste, and changes every election |
| More room | It raises the lowest cap |
| **Close a connection whose bytes add nothing to the peer's log** | Chosen. 30 runs took 5.6 to 13.8 s |

**The fix.** The relay already asks every member for its state twice a second. If it has sent a peer three windows of bytes while that peer's index stood still, it closes the connection (`CopyCounter`). etcd drops that queue, and goes on from what the follower has.
Snapshots go through the receiver's relay, which does not count what it receives. A peer that does not answer, or that calls from another address than its own, is never cut off.

**The tests.** `CopyCounter.*`, and the one that found it.
