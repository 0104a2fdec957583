# The last pages of a staging between two silent racks pass its cap
Cause: cap. State: fixed.

**Found by.** `tests/defects/cap/staging_passes_a_lowered_cap_in_silent_racks.py`, in one of nine runs.
**How it showed.** As a new coordinator took over, the source sent 1.2 times the cap of 2 Mbps in one second. A capture of two other runs had 118 and 184 kB of pages within 0.2 s at that moment, which fell just short of the cap.
**What caused it.** The old coordinator had given up on both racks and ended the round, but their passes went on. A staging whose round has ended holds no cap. So the call that withdrew the passes also set the default cap, under which their last pages crossed.
**The fix.** An open staging holds its cap in a rack that is out of reach, and for 3 s afterwards, unless a drain uses that rack.
**The test.** `StagingTest.ARackThatComesWithinReachGetsItsCapForAWhile`
