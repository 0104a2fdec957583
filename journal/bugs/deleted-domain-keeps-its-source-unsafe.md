# After a restore, a deleted domain keeps its former host unsafe for good
Cause: stalls. State: fixed.

**Found by.** An independent review that recorded clients under faults.
**How it showed.** A source still had its move file when the store was lost, and the owner then deleted the domain. `vm list` asked for `vm settle`, which failed for every host. The empty source was never safe to switch off.
**What caused it.** A settlement needed a keeper with a definition.
**The fix.** If no host has the domain and none can be given it, `vm settle --discard` ends the move on the host that it names, and the refusal says so. That host counts as the winner, so it deletes no disk. No other end gets a verdict, since one that is off may have the only definition.
**The test.** `test_the_move_of_a_domain_that_was_deleted_since_can_be_ended` in `tests/e2e/test_settling_after_a_restore.py`, and `SettleDecision.EndsTheLostMoveOfADeletedDomainOnlyWithDiscard`
