# A repeated roll forgets that a reboot is due
Cause: safe. State: fixed.

**Found by.** An independent review of the changes to cordons, rolls and returns since `873581be`.
**How it showed.** A roll with `--reboots` held its rack, even against `uncordon --force`. Repeated without that option, it returned the guest with no warning, and the reboot killed the guest.
**What caused it.** `Roller::take_over()` replaces the request, and `may_be_going_down()` reads `await_reboot` from that, also for a command that has already run.
**The fix.** The roll stores with each boot whether it must end. Only a new boot, `--no-reboot` or `rolls cancel --ended` ends that wait.
**The test.** `tests/defects/safe/repeated_roll_forgets_that_a_reboot_is_due.py`, and `RollTest.ARebootStaysDueThroughAFailureARepeatAndACancellation`
