# A repeated roll loses its limit on slowdown
Cause: paused. State: fixed.

**Found by.** [An independent check](../check-of-the-controls-and-the-pause.md), by reading.

**How it showed.** A roll with `--max-slowdown` that was repeated without that option throttled the guests of its later racks without a limit, and said nothing.

**What caused it.** A repeat replaces the roll's request, and kept only the cap. For this option the default is the least careful value.

**The fix.** A repeat keeps the limit too. `--max-slowdown 100%` lifts it.

**Test.** `RollTest.ARepeatKeepsItsLimitOnSlowdown`.
