# `GangwayPauseTooLong` ignores a group's limit
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** It fired for pauses that a group's limit allowed.

**What caused it.** It compared the longest pause with the drain's limit.

**The fix.** Each move reports the limit that applied, and the alert goes by a count of the pauses that passed theirs.

**The test.** `tests/e2e/test_safe.py::test_a_pause_is_held_against_its_groups_limit`
