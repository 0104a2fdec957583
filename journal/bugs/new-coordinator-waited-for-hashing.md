# A new coordinator opened no move and gave no forecast until hosts had hashed their guests
Cause: answers. State: fixed.

**Found by.** A drain of 1,280 domains whose coordinator was killed.
**How it showed.** The successor was elected in 0.3 s, but opened no move for 5.4 s. Meanwhile `seconds_left` was 0, with 696 domains waiting.
**What caused it.** It took the drain up like a new one, whose first plan waits up to 15 s for the hosts' hashing. There was no forecast before that plan, and the open moves counted for nothing in it.
**The fix.** A drain that is under way is planned at once, by guesses, so that its destinations are asked meanwhile. A guest waits at most a second for a better plan. The forecast counts those guesses from the first step.
**The test.** `DrainTest.ANewCoordinatorForecastsAtOnceAndOrdersWhileHostsStillHash`
**A mistake in that fix.** In the next such drain the forecast said 25 s for 45. The open moves counted in full until their first reports, and that drop was taken for speed. It no longer is: `DrainTest.ANewCoordinatorTakesNoMovesFirstReportForSpeed`.
