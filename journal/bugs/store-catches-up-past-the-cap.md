# A member of the store that catches up passes its rack's cap
Cause: cap. State: open.

**How it showed.** A control host stands in a rack with the lowest cap that is accepted, and is cut off during a drain of other racks. When it is back, it takes more than that cap in one second.

**What caused it.** etcd sends a follower all that it has missed as fast as TCP allows. It has no setting for a rate.

**What was tried.** The control host charges those bytes, so the rack's leader stops granting, but that cannot hold what is above the cap by itself. Slowing etcd from outside was tried in the lab: every 25 ms, the other members' sockets to that host were taken with `pidfd_getfd` and given an `SO_MAX_PACING_RATE` of 250 kB a second. The fullest second fell from 2.7 times the cap to 0.54. But when a second member was killed meanwhile, a write failed after 66 s, where it takes 0.35 s without that limit: the majority then needs the member that is catching up. (One run of each, on a busy machine.) Paused guests would wait as long, so this was not kept. A fix must lift the limit as soon as the majority needs that member, and it then passes the cap again.

**The test.** `tests/defects/cap/store_catches_up_past_the_cap.py`
