# A respelt rack loses its own cap
Cause: cap. State: fixed.

**Found by.** Reading, in the same search as [the cordon's](open-drain-fills-a-respelt-host.md).
**How it showed.** `rack set-cap r01` did not hold for hosts that said `r1`.
**What caused it.** The cap was looked up under one spelling.
**The fix.** The lowest cap of any spelling holds, and `rack set-cap` replaces all of them.
**The test.** `ARacksOwnCapHoldsForEverySpelling` in `tests/integration/control/places_test.cc`
