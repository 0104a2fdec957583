# A return omits a guest whose move is uncommitted
Cause: answers. State: fixed.

**Found by.** The independent check of the record of release 0.2.0.
**How it showed.** A destination was cut off after the handover, and the drain was cancelled. The return said "Moved 0 of 0", and exited with 0.
**What caused it.** Routes came only from the records of decided moves.
**The fix.** They come from every handover.
**The test.** `SightingsTest.AReturnIncludesAGuestWhoseMoveIsUncommitted`
