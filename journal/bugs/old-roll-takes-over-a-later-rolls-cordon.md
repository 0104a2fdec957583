# A late write to a cancelled roll gives it a later roll's cordon
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** A cancelled roll's command for another rack ended. Its administrator's `uncordon` then lifted the cordon of a colleague's roll.
**What caused it.** The owner was that of the roll which had been written last.
**The fix.** The owner is that of the roll which has started last. A roll starts after all stored ones, even if a clock was set back.
**The test.** `tests/defects/safe/old_roll_takes_over_a_later_rolls_cordon.py`
