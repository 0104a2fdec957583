# `vm settle` fills the rack of a colleague's stopped roll
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to rolls.
**How it showed.** A roll had called a rack safe, and had stopped. Another administrator could not uncordon it, but could settle a domain there.
**What caused it.** `why_others_may_switch_off()` ignored a roll's cordon once the rack was no longer held.
**The fix.** That cordon counts as its owner's there too, and so for `--move-definitions`.
**The test.** `tests/defects/safe/settle_fills_the_rack_of_a_colleagues_stopped_roll.py`
