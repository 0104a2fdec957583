# A host that is over its memory stays out of its rack after its gangs have ended
Cause: stalls. State: fixed.

**Found by.** An independent review of the limits.
**How it showed.** Twelve stagings pushed a host out of its rack. All were cancelled, and its daemon still had 1.7 GiB three minutes later.
**What caused it.** A gang's tables were freed only on a new view from the rack's leader, and a daemon that is over its limit joins no leader.
**The fix.** While a host has no leader, it ends each session whose gang the ledger has closed. It asks the ledger every ten seconds anyway.
**The test.** `GangsOfAHost.EndWhileItIsOutOfItsRackForWantOfMemory`
