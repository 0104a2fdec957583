# `vm reboot` of a running guest succeeds, and does nothing
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1e4d972` first describes it.
**How it showed.** A guest had been restarted after a loss of power a day before. `gangway vm reboot` reported success for it.
**What caused it.** The request was taken for a repetition if the latest event of the guest was a reboot, however old.
**The fix.** That event must be less than 10 minutes old.
**The test.** `tests/integration/control/answers_test.cc`, `OnlyTheCallersRecentRebootIsTakenForTheOneThatIsAskedFor`
