# A member of the store that catches up passes its rack's cap
Cause: cap. State: open.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d6062bd` first describes it.
**How it showed.** A control host stands in a rack with the lowest cap that is accepted, and is cut off during a drain of other racks. When it is back, it takes more than that cap in one second.

**What caused it.** etcd sends a follower all that it has missed as fast as TCP allows. It has no setting for a rate.

**What was tried first.** Pacing etcd's sockets to that host, with no way to end that. When a second member was killed meanwhile, a write failed after 66 s: the majority then needs the member that is catching up.

**What was tried next.** The same, but only while a majority worked without that member. The fullest second fell from 5.2 times the cap to 0.6, and a second failure stalled a write for 1.7 s.
But [the member never caught up](paced-member-never-catches-up.md), which is worse, so that was undone.

**What is left.** All of it. The control host charges those bytes, so the rack's leader stops granting, but that cannot hold what is above the cap by itself. The same goes for a control daemon that
[loads the records](restart-reads-the-store-past-the-cap.md) while its own member is down. A fix must make etcd's leader send less, and not only more slowly. While the majority needs that member, no fix can keep both:
every write, and so every paused guest, waits until those bytes have crossed. A control host that has an uplink of its own avoids it.

**The test.** `tests/defects/cap/store_catches_up_past_the_cap.py`, which is expected to fail.
