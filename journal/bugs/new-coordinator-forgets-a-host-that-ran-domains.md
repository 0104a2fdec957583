# A new coordinator forgets a silent host that last ran domains
Cause: safe. State: fixed.

**Found by.** A review of the operator's tools.
**How it showed.** `host forget --has-left` refused such a host until the coordinator changed, and then passed.
**What caused it.** It looked only at the host's last list, which a new coordinator lacks.
**The fix.** It reads the roster too.
**The test.** `LossesTest.ANewCoordinatorDoesNotForgetAHostThatLastRanADomain`.
