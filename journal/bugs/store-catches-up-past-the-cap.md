# A member of the store that catches up passes its rack's cap
Cause: cap. State: partly fixed.

**How it showed.** A control host stands in a rack with the lowest cap that is accepted, and is cut off during a drain of other racks. When it is back, it takes more than that cap in one second.

**What caused it.** etcd sends a follower all that it has missed as fast as TCP allows. It has no setting for a rate.

**What was tried first.** Pacing etcd's sockets to that host, with no way to end that. When a second member was killed meanwhile, a write failed after 66 s: the majority then needs the member that is catching up.

**The fix.** The supervisor has the kernel pace its etcd's sockets to a member that is behind, each at a quarter of the cap (`etcd/supervisor/catch_up_limiter.cc`). It does so only while a majority, without that member, has served a linearizable read in the last 600 ms.
The fullest second fell from 5.2 times the cap to 0.6. When a second member was cut off during the catching up, a write waited 1.7 s.

**Its cost.** A member needs longer to catch up, and the store has no member to spare meanwhile: 70 s for 20 MB at 9 Mbps. One that rejoins and needs over ten minutes begins again, until the cap is raised. A second failure stalls writes for up to 0.7 s more.
While a control host stands in a rack, each supervisor reads from each member five times a second.

**What is left.** While the majority needs that member, it passes the cap. No fix can keep both: every write, and so every paused guest, waits until those bytes have crossed.
An etcd of the operator's own is not slowed. Nor is a member that calls from another address than that in `store.members`, or any member if a security policy forbids `pidfd_getfd`; the supervisor logs the latter.

**The test.** `tests/defects/cap/store_catches_up_past_the_cap.py`. `store_needs_the_member_that_catches_up.py`, beside it, shows that the limit ends when it must.
