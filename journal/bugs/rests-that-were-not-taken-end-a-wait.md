# A move pauses its guest on slow hosts after 3 s, and not after 10
Cause: paused. State: fixed.

**Found by.** The logs of the second drain of 1,280 domains.
**How it showed.** 78 pauses followed a round that was too slow for them, and 30 of those were cancelled.
**What caused it.** The policy counted each rest that it had allowed. A move that has a turn at its last rounds takes none of them.
**The fix.** It counts the time that has passed.
**The test.** `Simulator.SourceSlowForAWhile`
