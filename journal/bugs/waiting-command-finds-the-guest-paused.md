# A waiting command finds the guest paused if the daemon dies in the pause
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the move without QEMU's stream.
**How it showed.** `virsh managedsave` waited for a move's job, and the source's daemon was killed in the pause. The guest was saved as suspended, and later started paused. `virsh resume` mends that.
**What caused it.** The job ended with the daemon's connection, and the anchor resumed the guest only after that. The waiting command came first.
**The fix.** The anchor has the job's socket from its start. It waits for a stop that is under way, by a query that queues behind it, and ends the job with the Confirm that resumes the guest.
**What stays.** Two windows of a few monitor calls each keep the old order. Between the stop and the start of the save, the dead daemon's save may still be on its way, and would cost a running guest its leases. Between the end of the save and the latch, only a daemon may decide whether QEMU takes its disks up again.
**The test.** `tests/defects/meanwhile/waiting_command_finds_the_guest_paused.py`
