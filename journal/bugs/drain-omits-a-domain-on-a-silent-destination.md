# A drain says nothing of a moved domain whose destination has fallen silent
Cause: down. State: fixed.

**Found by.** A second look at [the loss at a destination](drain-misses-a-loss-at-its-destination.md).
**How it showed.** A destination lost power while the drain was open, and nobody confirmed that. The drain exited with 0, and did not name the domain.
**What caused it.** A drain names a domain only once its host's boot is known to have ended. A dead host looks just like one whose daemon has stopped.
**The fix.** Before it ends, a drain asks each destination, since a host that has just lost power counts as live for some seconds. It waits a minute for one that is silent, so a restarted daemon stops no roll. It then names the domains as `UNKNOWN`, in a list of their own, and exits with 3.
**The test.** `tests/defects/sight/drain_omits_a_domain_on_a_silent_destination.py`, and `ADrainWaitsForADestinationThatHasJustFallenSilent` in `tests/integration/control/losses_test.cc`.
