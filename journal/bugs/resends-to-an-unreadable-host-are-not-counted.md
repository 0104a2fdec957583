# Resends are not counted if a new coordinator cannot read their destination's record
Cause: answers. State: fixed.

**Found by.** The simulator, in 1 of 60 seeds of the case `ResendOfADomain`. It may be what seed 40023952 [showed in 0.2.0](../release-0.2.0.md), which cannot be replayed.
**How it showed.** A drain took 30 s longer to end, and reported at least 0 resends. There had been 21.
**What caused it.** A host whose record is unreadable has no rack. A coordinator that took the drain up meanwhile never announced it in that rack, even after the repair, so the rack refused to count.
**The fix.** A drain that has such a destination looks its racks up again whenever a host changes.
**The test.** `Simulator.ResendToAnUnreadableHost`, of whose 10 seeds all failed before.
