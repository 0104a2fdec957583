# A rebuild and a move wait for each other
Cause: stalls. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** The instance stayed in REBUILD.
**What caused it.** The rebuild waited for the repair, and the repair for the rebuild's task.
**The fix.** The rebuild waits at the gate, before it has begun, and the repair knows that.
**The test.** `tests/nova/driver_cases.py` forces the order, which is a race in `tests/defects/nova/rebuild_in_a_move_hangs_for_ever.py`
