# A store that has grown passes a cap by itself
Cause: cap. State: fixed.

**Found by.** A developer, by reading.
**How it showed.** The store grew by 30 MB under the lowest cap. A member then caught up in 2 s, at 3.3 times its rack's cap.
**What caused it.** The room for catching up follows the database's size. The supervisors that enforce it know no cap.
**What was tried.** The room stayed at its least. The member then kept to 0.26 times the cap, but needed 167 s, in which the store could not lose another. That would slow every cluster, even one whose control hosts stand in no rack, so it was not kept.
**The fix.** The coordinator stores the largest database whose room fits the cap of every rack with a control host. The relays and the readers let the room follow the database only up to that size. The member kept to 0.26 times the cap.
**The cost.** It needed 28 s, in which the store could not lose another. A cluster whose caps have the room pays only one read at the start of a catch-up, before which it has the least room. There is one new key, `~/room-limit`.
**The test.** `tests/defects/cap/grown_store_alone_passes_the_cap.py`, `RoomLimit.IsTheLargestDatabaseWhoseRoomFits`
