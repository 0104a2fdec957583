# A roll's dry run hides what the roll will do
Cause: answers. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** It missed an unmovable domain and a shutdown, and planned into a rack that the roll cordons.
**What caused it.** It had its own copy of a part of the drain's checks.
**The fix.** Each rack gets the drain's own checks, and the first plan has all racks that start together.
**The test.** `tests/defects/routes/roll_dry_run_*.py`
