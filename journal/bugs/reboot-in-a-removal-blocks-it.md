# A reboot during a removal blocks that removal
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** One of five members was being removed, and another rebooted. Its log said to run `store remove`, which failed and said to see that log.
**What caused it.** A member does not rejoin while the store has a seat that it does not know. The removal waited for each member to serve again after its restart.
**The fix.** It waits only for members that start again by themselves. A first try asked before the restart, and failed 1 of 20 disturbed runs: a recovery had just started that member.
**The test.** `Supervisor.ARemovalDoesNotWaitForAMemberThatHasRebooted`
