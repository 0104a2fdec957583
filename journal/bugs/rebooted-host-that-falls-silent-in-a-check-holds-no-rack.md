# A host that has rebooted, and falls silent in a check, holds no rack
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** During the check, a host scheduled a second reboot and its daemon stopped. The roll reopened the rack, and that reboot killed a guest.
**What caused it.** `unheard_hosts()` counted only hosts that were in the boot from before the command.
**The fix.** Silence counts in any boot, and the roll always waits for its hosts again after the check. That costs one more question to each host.
**The test.** `tests/defects/safe/rebooted_host_that_falls_silent_in_a_check_holds_no_rack.py` and `LateShutdownTest.AHostThatFallsSilentInTheCheckHoldsItsRack`
