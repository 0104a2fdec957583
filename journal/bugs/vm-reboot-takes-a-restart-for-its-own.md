# `vm reboot` takes an automatic restart for its own
Cause: answers. State: fixed.

**Found by.** The model of a year of maintenance, with seed 7001.
**How it showed.** A guest had just been restarted after its host was wiped. `gangway vm reboot` reported success for it, and did nothing. It should have refused a running guest.
**What caused it.** A request counted as a repetition after any recent reboot, also one that nobody had asked for.
**The fix.** Only the caller's own request of the last 10 minutes counts, and none from before the guest was created. An independent tester showed that the first fix had lacked that last condition.
**The test.** `tests/integration/control/answers_test.cc`, `OnlyTheCallersRecentRebootIsTakenForTheOneThatIsAskedFor`
