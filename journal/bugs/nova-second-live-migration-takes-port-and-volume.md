# A second live migration takes a moved guest's port and volume
Cause: meanwhile. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** An instance was reset at its handover, and migrated live to a third host. The move ended with 0, and Nova had both migrations as completed. The guest was cut off: its port was bound, and its volume attached, only on the third host. In other phases the same orders left its allocation on the source, or the instance in ERROR.
**What caused it.** `Gate._begin_migration` does not ask whether the instance is moving. Nova takes the end of the spare copy for its own migration's success, and `Records.settle` gives way to that migration.
**The fix.** A migration that holds no share in Placement, or whose source has lost the instance, has crossed a move. It waits for the move's end, and is then written off.
**The test.** `tests/defects/nova/second_live_migration_takes_port_and_volume.py`, and `test_a_live_migration_that_crosses_a_move_is_written_off`
