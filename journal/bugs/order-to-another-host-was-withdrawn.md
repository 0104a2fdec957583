# An order to a host that the plan had not chosen was withdrawn at once
Cause: stalls. State: fixed.

**Found by.** The logs of a drain of 1,280 domains.
**How it showed.** Leaders warned 518 times that the ledger would not open a move. The drain was planned anew every second or so, for up to 13 s on end.
**What caused it.** A domain with a local kernel or base image waits until its destination has compared its copy. Any other host was exempt, for the sake of redirects. Once the order was given, that host was its destination, so the next step withdrew it. A withdrawal during a plan calls for another plan.
**The fix.** An order is given and kept by one rule. A host that the scheduler prefers is asked about its copy first. Only a diversion is exempt.
**The test.** `CopyComparisonTest.AnOrderToAHostThatThePlanDidNotChooseIsNotWithdrawn`
