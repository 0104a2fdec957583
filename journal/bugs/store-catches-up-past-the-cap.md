# A member of the store that catches up passes its rack's cap
Cause: cap. State: open.

**How it showed.** A control host stands in a rack with the lowest cap that is accepted, and is cut off during a drain of other racks. When it is back, it takes more than that cap in one second.

**What caused it.** etcd sends a follower all that it has missed as fast as TCP allows. It has no setting for a rate.

**What was tried.** The control host charges those bytes, so the rack's leader stops granting, but that cannot hold what is above the cap by itself. Slowing etcd's sockets from outside was not built. The same sockets carry the votes and the handovers, so a limit there would hold up paused guests, and the sender would have to know the receiver's cap while the store has no majority.

**The test.** `tests/defects/cap/store_catches_up_past_the_cap.py`
