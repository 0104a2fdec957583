# One daemon that is over its `daemon_memory` leaves its rack without a leader
Cause: stalls. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The rack had over 2,100 leaders in 65 s, and no guest could enter it.
**What caused it.** The daemon closed each new connection, could join no leader, and so replaced each after 20 ms.
**The fix.** Such a host does not join its rack or stand for election, and leaves it after three checks a second apart. It logs why, and is listed as unreachable until it is below the limit. A host that cannot join itself as leader resigns, and waits twice as long each time.
**The test.** `tests/defects/stalls/one_host_short_of_memory_stalls_its_rack.py`
