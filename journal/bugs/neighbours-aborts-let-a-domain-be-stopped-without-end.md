# A neighbour's aborts let a domain be stopped again and again
Cause: paused. State: fixed.

**Found by.** An independent record of clients' requests under faults.
**How it showed.** One guest could not move, since it had a block copy. Another, whose pauses were all late, was stopped far more than three times.
**What caused it.** Each abort with the cause `FAULT` cleared every domain's count of stops. That is also the cause of an abort in which no host fails.
**The fix.** The counts are cleared only if one of the drain's racks has also lost a host or a leader, or when the limit rises.
**The test.** `DomainDrainsTest.AnAbortThatLosesNoHostExcusesNoStop`
