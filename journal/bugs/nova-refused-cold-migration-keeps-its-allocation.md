# A refused cold migration keeps its share in Placement
Cause: meanwhile. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** An instance was reset and migrated cold while Nova completed its move. The driver refused that, and the instance kept allocations on two hosts.
**What caused it.** The scheduler adds the third host's share to the instance's own. `Records._allocate` returns early if the move holds nothing and the instance has any memory.
**The fix.** The repair removes the shares of other hosts, unless an evacuation has followed.
**The test.** `tests/defects/nova/refused_cold_migration_keeps_its_allocation.py`, and `test_a_cold_migration_that_crosses_a_move_is_refused_after_its_end_too`
