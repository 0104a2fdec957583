# A waiting command finds the guest paused if the daemon dies in the pause
Cause: meanwhile. State: open.

**Found by.** An independent review of the move without QEMU's stream.
**How it showed.** `virsh managedsave` waited for a move's job, and the source's daemon was killed in the pause. The guest was saved as suspended, and later started paused. `virsh resume` mends that.
**What caused it.** The job ends with the daemon's connection, and the anchor resumes the guest only after that. The waiting command comes first.
**What was tried.** Nothing yet. The anchor could keep the job's connection open from the stop on, and end the job with a Confirm that resumes the guest. It must then wait for the dead daemon's last calls in some other way than by the job's end.
**The test.** `tests/defects/meanwhile/waiting_command_finds_the_guest_paused.py`
