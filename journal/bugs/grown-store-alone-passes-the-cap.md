# A store that has grown passes a cap by itself
Cause: cap. State: open.

**Found by.** A developer, by reading.
**How it showed.** The store grew by 30 MB under the lowest cap. A member then caught up in 2 s, at 3.3 times its rack's cap.
**What caused it.** The room for catching up follows the database's size. The supervisors that enforce it know no cap.
**What was tried.** The room stayed at its least. The member then kept to 0.26 times the cap, but needed 167 s, in which the store could not lose another. That would slow every cluster, even one whose control hosts stand in no rack, so it was not kept.
**The fix.** None yet. The coordinator could publish the lowest cap of the racks that have control hosts, and the room stop at half of that. That was not built.
**The test.** `tests/defects/cap/grown_store_alone_passes_the_cap.py`
