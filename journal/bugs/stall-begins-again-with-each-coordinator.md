# A stalled drain outlasts its 2 minutes while coordinators change
Cause: stalls. State: fixed.

**Found by.** A check of 0.2.0 on an overloaded machine.
**How it showed.** One drain ran for 298 s without a commit.
**What caused it.** The clock was only in the coordinator's memory.
**The fix.** A stall is stored every 2 s, and the next coordinator goes on from there, unless a move has committed since.
**The test.** `StallsTest.ANewCoordinatorGoesOnWithTheStallOfTheLast`
