# A paused drain makes another refuse guests
Cause: answers. State: fixed.

**Found by.** An independent record of clients' requests.
**How it showed.** An urgent drain said that "no permitted host has memory left", beside empty hosts.
**What caused it.** Each drain's plan leaves out the memory that other drains have planned to use, and a paused one kept its plan.
**The fix.** A paused drain keeps no room. When it is resumed, it plans anew for the guests whose room has gone.
**The test.** `DrainTest.APausedDrainKeepsNoRoomFromAnotherAndOverfillsNoHostAfterwards`.
