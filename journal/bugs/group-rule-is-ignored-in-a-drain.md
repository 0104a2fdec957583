# A group's new rule is ignored by the orders already given
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Seconds after `--max-moving 1` had succeeded, four more guests of the group began to move together.

**What caused it.** The rack's leader already had those orders.

**The fix.** An order notes the revision of its group's rules, and is withdrawn when that changes. The command answers only afterwards. Moves that are open go on.

**The test.** `tests/integration/control/answers_test.cc`, `OrdersAreWithdrawnBeforeAGroupsNewRuleIsConfirmed`
