# A host that died before its upgrade autostarts a second copy
Cause: doubled. State: open.

**Found by.** A review of the operator's tools.
**How it showed.** The control hosts had 0.3.0. A host with 0.2.0 died, and its domain was started elsewhere as the manual said. The host booted, and started it too.
**What caused it.** That host has the old hook, which asks nobody, and the old daemon, which the control hosts refuse. No later release can change what it does at its boot.
**The fix.** None is possible for the boot itself. The manual no longer promises it, and has the step that prevents it. `host confirm-off`, the event `down` and `vm list` name such a host.
**The test.** `tests/defects/doubled/host_that_missed_the_upgrade_runs_a_domain_twice.py` is expected to fail. `LossesTest.ALossSaysIfItsHostWouldAutostartASecondCopy` checks the advice.
