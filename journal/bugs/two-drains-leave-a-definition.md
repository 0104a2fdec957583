# Two drains each leave a definition to the other
Cause: safe. State: fixed.

**Found by.** An independent review.
**How it showed.** Both exited with 0, and no host that stayed had the domain.
**What caused it.** A copy on any other host made a definition a spare.
**The fix.** That host must be live, and not cordoned.
**The test.** `tests/defects/safe/two_drains_each_leave_a_definition_to_the_other.py`
