# A second live migration takes a moved guest's port and volume
Cause: meanwhile. State: open.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** An instance was reset at its handover, and migrated live to a third host. The move ended with 0, and Nova had both migrations as completed. The guest was cut off: its port was bound, and its volume attached, only on the third host. In other phases the same orders left its allocation on the source, or the instance in ERROR.
**What caused it.** `Gate._begin_migration` does not ask whether the instance is moving. Nova takes the end of the spare copy for its own migration's success, and `Records.settle` gives way to that migration.
**The fix.** None yet.
**The test.** `tests/defects/nova/second_live_migration_takes_port_and_volume.py`
