# A roll lifts the cordon of another administrator's cancelled roll
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A colleague's `uncordon` was refused, but his roll reopened and filled the rack, and a reboot killed the guest.
**What caused it.** All rolls share one holder, and a roll's own release spares no other roll.
**The fix.** A roll leaves the cordon of another administrator's cancelled one.
**The test.** `tests/defects/safe/colleagues_roll_lifts_a_cancelled_rolls_cordon.py`
