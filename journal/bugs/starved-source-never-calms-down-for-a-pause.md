# A source that lacks cores never calms down for a pause
Cause: paused. State: fixed.

**Found by.** The third drain of 1,280 domains.
**How it showed.** A host with most of its cores stolen had moved 11 of 20 domains after 216 s, and as many moves were aborted for late pauses.
**What caused it.** Its moves waited for quick rounds, while each other's rounds and first passes took its cores.
**The fix.** One move at a time [gets that host to itself](../bypass.md#a-source-that-lacks-cores).
**The test.** `Simulator.SourceWithOneCore`
