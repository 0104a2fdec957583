# An order that waits for a move is lost when nova-compute restarts
Cause: stalls. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** The instance kept the task `powering-off`, and its guest ran on. The next move gave up: "Nova is busy with it".
**What caused it.** The driver skips Nova's `_init_instance`, which would repeat the order. `Driver._resume` then takes the task for one that has begun since the restart.
**The fix.** After the move, the instance's host treats its task as a starting nova-compute would, unless an order has come since.
**The test.** `tests/defects/nova/waiting_order_is_lost_in_a_restart.py`, and `test_an_order_that_a_restart_has_lost_is_repeated_where_the_guest_is`
