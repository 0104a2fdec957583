# Two cancelled rolls each keep the other's cordon
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** Both administrators uncordoned the rack twice, and it stayed cordoned.
**What caused it.** `is_in_anothers_roll()` finds the other's roll each time, and nothing records who has let go.
**The fix.** That cordon no longer waits for each of them in turn.
**The test.** `tests/defects/routes/two_cancelled_rolls_each_keep_the_others_cordon.py`
