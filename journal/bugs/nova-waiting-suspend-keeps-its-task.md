# A suspend or reboot that waits for a move keeps its task if nova-compute restarts
Cause: stalls. State: fixed.

**Found by.** Reading the code.
**How it showed.** The order was never carried out, and Nova refused others because of its task. A detachment, which has no task, was lost without a trace. A live migration stayed open, with its bindings.
**What caused it.** A waiting order was only in the memory of nova-compute. [The earlier fix](nova-waiting-order-is-lost-in-a-restart.md) had Nova derive it from the task, which Nova does for few orders.
**The fix.** The gate keeps a note of each order while it waits. The next nova-compute takes it up, unless the instance has been deleted, reset or built anew.
**The cost.** While an order waits, its token and arguments are on disk, in a folder that only Nova's user can read.
**The test.** `test_a_waiting_order_is_carried_out_once_after_a_restart`. [On a real cloud](../nova-campaign.md), 11 kinds of order outlasted a restart.
