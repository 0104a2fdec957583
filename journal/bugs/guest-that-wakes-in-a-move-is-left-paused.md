# A guest that wakes as its last job begins is left paused
Cause: paused. State: fixed.

**Found by.** An independent review of guests' memory, devices and disks.
**How it showed.** It slept in the first round, woke just after Begin, and arrived paused.
**What caused it.** Every state at Begin other than running was taken for a suspend.
**The fix.** A guest that sleeps at Begin aborts that attempt, before QEMU's migration starts.
**The test.** `tests/defects/watch/guest_that_wakes_in_a_move_is_left_paused.py`, and `tests/unit/libvirt/job_history_test.cc`
