# A cold migration stops the repair of a cancelled move, and the guest stays down
Cause: down. State: open.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** An instance was reset and migrated cold, and its move was cancelled meanwhile. Nova shut the guest off, and then failed on Cinder's "duplicate connectors". The move's destination kept a binding and an allocation.
**What caused it.** `Departure._roll_back` skips an instance with that task, and `Records.settle` gives way to the later migration. That one removes nothing of the move's, and is no longer refused.
**The fix.** None yet.
**The test.** `tests/defects/nova/cold_migration_stops_the_repair.py`
