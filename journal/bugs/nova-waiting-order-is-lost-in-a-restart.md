# An order that waits for a move is lost when nova-compute restarts
Cause: stalls. State: open.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** The instance kept the task `powering-off`, and its guest ran on. The next move gave up: "Nova is busy with it".
**What caused it.** The driver skips Nova's `_init_instance`, which would repeat the order. `Driver._resume` then takes the task for one that has begun since the restart.
**The fix.** None yet.
**The test.** `tests/defects/nova/waiting_order_is_lost_in_a_restart.py`
