# `rolls cancel` frees a rack that awaits its reboot
Cause: safe. State: fixed.

**Found by.** An independent review of drains and rolls, from the code.
**How it showed.** `uncordon` then opened the rack, although its reboots were queued. So it did after a command with `--reboots` had failed, as `ssh HOST reboot` does.
**What caused it.** A cancellation counted as the word that no host would go down, and a reboot was due only in the step `BOOTING`.
**The fix.** `reboots_due()` goes by the stored boots alone.
**The test.** `RollTest.ARebootStaysDueThroughAFailureARepeatAndACancellation`, `RollTest.AShutdownThatAFailedCommandHasScheduledHoldsItsRack`
