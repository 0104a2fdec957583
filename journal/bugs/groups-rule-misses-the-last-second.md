# A group's rule misses a member that starts just before the handover
Cause: answers. State: partly fixed.

**Found by.** Known since [the rule was first checked in mid-move](drain-joins-a-member-that-started-in-mid-move.md).
**How it showed.** The coordinator looks at an open move once a second, and at a list of domains that lags too.
**What caused it.** Nothing checked the rule at the handover.
**The fix.** The destination names a member that runs there in its request for the handover, from the instances that it already tracks. The ledger reads the rule in the same transaction, and aborts instead. That adds no round trip to the pause, and a rule that is set in the pause counts too.
**What is left.** With `--separate-racks`, a member that starts on another host of the destination's rack in that last second. The destination would have to ask all its neighbours inside the pause. Nothing could stop the same start a second later, and `gangway doctor` names both.
**The test.** `tests/e2e/test_groups.py`, and `AHandoverBesideAMemberOfItsGroupGoesByTheRuleOfThatMoment`
