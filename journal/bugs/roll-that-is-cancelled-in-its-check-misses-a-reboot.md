# A roll that is cancelled in its check misses a reboot
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** A reboot was scheduled during the check, and the roll was cancelled. `uncordon --return` brought a guest back, and the reboot killed it.
**What caused it.** A cancelled roll dropped the outcome of its check, so no host was asked.
**The fix.** A check holds its rack as a command does: until its end is reported, or `rolls cancel --ended` says so.
**The test.** `tests/defects/safe/roll_that_is_cancelled_in_its_check_misses_a_reboot.py` and `RollTest.ARackIsHeldUntilItsCheckHasEndedEvenIfTheRollIsCancelled`
