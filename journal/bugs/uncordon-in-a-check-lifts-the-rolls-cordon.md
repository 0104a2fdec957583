# An `uncordon` in a roll's check lifts the roll's cordon
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A check uncordoned its rack, as the changelog advises. The roll found a scheduled reboot, stopped, and said that it had cordoned the rack. Another drain filled it, and the reboot killed that guest.
**What caused it.** `uncordon` lifts the cordon of one's own roll too, and `racks_going_down()` holds no rack that is not cordoned.
**The fix.** `is_held()` lasts until the check has ended and the hosts have been asked again, so that `uncordon` is refused. A check can therefore move no guest into its rack.
A stopped roll's rack can still be uncordoned, so a repeat cordons it again before the check.
**The test.** `tests/defects/safe/uncordon_in_a_check_lifts_the_rolls_cordon.py`, `RollTest.ARackIsHeldUntilItsCheckHasEndedEvenIfTheRollIsCancelled` and `RollTest.ARepeatCordonsARackAgainBeforeItsCheck`
