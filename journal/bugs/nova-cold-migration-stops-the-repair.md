# A cold migration stops the repair of a cancelled move, and the guest stays down
Cause: down. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** An instance was reset and migrated cold, and its move was cancelled meanwhile. Nova shut the guest off, and then failed on Cinder's "duplicate connectors". The move's destination kept a binding and an allocation.
**What caused it.** `Departure._roll_back` skips an instance with that task, and `Records.settle` gives way to the later migration. That one removes nothing of the move's, and is no longer refused.
**The fix.** A migration that holds no share in Placement, or whose source has lost the instance, has crossed a move. The repair does not give way to it, and it is refused after the move's end too.
**The test.** `tests/defects/nova/cold_migration_stops_the_repair.py`, and `test_a_cold_migration_that_crosses_a_move_is_refused_after_its_end_too`
