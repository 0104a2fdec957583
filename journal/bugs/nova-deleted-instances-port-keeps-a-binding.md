# The port of an instance that is deleted while Nova schedules it keeps a binding
Cause: answers. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** In 1 of 18 deletions during a drain, the freed port was still bound at the destination.
**What caused it.** The deletion closed the migration, and the conductor bound the port after that. The source then ignored the migration's order.
**The fix.** The source settles a migration whose order it ignores, if the instance is deleted, or is idle there and has had no later migration.
**The test.** `test_the_port_of_an_instance_that_is_deleted_while_it_is_bound_is_freed` in `tests/nova/repair_cases.py`.
**What it cost.** Nothing.
