# The guest with the highest priority is the one left behind
Cause: answers. State: fixed.

**Found by.** The checks of the fixes for release 0.3.0.
**How it showed.** Room was short. The drain gave it all to two large guests of priority 0, and refused a small one of priority 100.
**What caused it.** The search places as much memory as it can, and knew no priorities.
**The fix.** A guest that is left out displaces guests of lower ranks, on the host where that harms least (`placement/ranks.cc`). This runs only if a placed guest ranks below one that is left out, so other plans are as before. A rank in the search's score would have changed every comparison of that search.
**The test.** `tests/defects/answers/priority_guest_is_the_one_left_behind.py`, and `PlacementTest.TheLowestRanksStayBehindIfRoomIsShort`
