# A drained host that is off raises an alert under a new coordinator
Cause: answers. State: fixed.

**Found by.** It was a known cost of no longer taking an old drain for a host's list.
**How it showed.** A rack was drained and switched off, with the coordinator in it. Its hosts raised `GangwayHostUnreachable`, and were problems for the doctor.
**What caused it.** Only the old coordinator's memory said that nothing had run there since the drain.
**The fix.** A coordinator stores, within a second, that it has seen a guest on a drained host. Without that mark or a restart, the lists, the alert and the doctor take the host for empty. Plans and "safe" still do not.
**The test.** `DrainedHostsTest.OneThatIsSwitchedOffRaisesNoAlertUnderANewCoordinator`, and `OneThatHasRunADomainSinceRaisesTheAlert`
