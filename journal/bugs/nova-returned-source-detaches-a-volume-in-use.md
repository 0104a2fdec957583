# A source that returns detaches a volume that its old guest is using
Cause: deleting. State: fixed.

**Found by.** An independent review of the driver's gate.
**How it showed.** An order to detach a volume waited for a move, whose source lost power. The destination ended the migration, and the tenant detached the volume and attached it again. When the source returned, the running guest lost that volume.
**What caused it.** The source passed on each order that it had noted, unless the instance's task had changed. A detachment has no task.
**The fix.** Orders that take something from a guest, and have no task, expire a minute after their move's end. The cost: a nova-compute that dies in the last seconds of a move, and stays down for a minute, loses such an order.
**The test.** `test_a_detachment_expires_once_its_move_is_long_over`. On a real cloud the case failed once without the fix, and passed once with it.
