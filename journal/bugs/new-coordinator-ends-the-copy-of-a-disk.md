# A new coordinator ends the copy of a disk
Cause: resends. State: fixed.

**Found by.** A developer, with a copy that outlasts a coordinator.

**How it showed.** Half a second after an election the source logged "the move is over", and the copy of a shut-off domain's disk began again. Nothing was lost.

**What caused it.** A drain tells a rack of itself once it uses that rack. A new coordinator finds those racks from the drain's guests, and a shut-off domain is none of them. So the destination ended its session of the drain.

**The fix.** A drain that is taken up also uses the rack of each of its open moves.

**The test.** `test_a_copy_goes_on_under_a_new_coordinator`
