# A source with a slow link spends a domain's three stops in half a minute
Cause: stalls. State: fixed.

**Found by.** A drain of 120 domains on separate machines.
**How it showed.** Two domains were refused as "stopped in vain 3 times".
**What caused it.** The last stop waited only for idle cores. A move whose rounds stayed too slow for a pause gave up waiting after at most 10 s.
**The fix.** [The last stop waits](../late-pauses.md#the-last-stop) for three quick rounds, for up to a minute.
**The test.** `Simulator.SlowSource`, and `PrecopyPolicy.SavesALastStopUntilRoundsAreQuick`
