# A repeated roll does not check a host that rebooted after its check
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to rolls.
**How it showed.** A host went down as the check ended, and the roll stopped. The repeat returned a guest to its new boot, without a check.
**What caused it.** A repeat went on with the wait that follows the check.
**The fix.** A repeat goes back to the wait before the check. A roll that does not stop still checks each rack only once, even if a host reboots after that.
**The test.** `tests/defects/safe/roll_does_not_check_a_host_that_rebooted_after_its_check.py`
