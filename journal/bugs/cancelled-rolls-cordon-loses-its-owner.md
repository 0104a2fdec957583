# A cancelled roll's cordon loses its owner after 20 more rolls
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** A colleague's `uncordon` then lifted it, and a guest entered.
**What caused it.** Only the roll's record names the owner, and it was dropped.
**The fix.** A roll is kept while its cordon lasts. That is at most one more record for each rack.
**The test.** `tests/defects/safe/cancelled_rolls_cordon_loses_its_owner.py`
