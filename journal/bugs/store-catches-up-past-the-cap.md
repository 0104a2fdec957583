# A member of the store that catches up passes its rack's cap
Cause: cap. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d6062bd` first describes it.
**How it showed.** A control host stands in a rack with the lowest cap that is accepted, and is cut off during a drain of other racks. When it is back, it takes more than that cap in one second.

**What caused it.** etcd sends a follower all that it has missed as fast as TCP allows. It has no setting for a rate.

**What was tried first.** Pacing etcd's sockets to that host, with no way to end that. When a second member was killed meanwhile, a write failed after 66 s: the majority then needs the member that is catching up.

**What was tried next.** The same, but only while a majority worked without that member. The fullest second fell from 5.2 times the cap to 0.6, and a second failure stalled a write for 1.7 s.
But [the member never caught up](paced-member-never-catches-up.md), which is worse, so that was undone.

**The third try.** The rack of a control host kept room for that in every second, by the database's size. But the log is no fixed multiple of the database: after 400 moves the member took 10.5 MB in a second, and the reserve was 10.

**The fix.** That room is now enforced. Members reach each other through their supervisors, which [limit the bytes of each second](../lowest-cap.md#enforcing-the-room) while either is behind. A control daemon limits its own reading in the same way.

**The tests.** `test_a_member_gets_a_log_far_larger_than_the_database_within_the_reserve` and `test_a_control_host_catches_up_within_its_racks_reserve`, in `tests/e2e/test_cap.py`
