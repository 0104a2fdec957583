# A guest that was stopped and continued in its move is suspended if libvirtd fails
Cause: paused. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** `stop` and `cont` were given through QEMU's monitor in the last rounds, and libvirtd then died. Gangway suspended the running guest.
**What caused it.** QEMU's event of the stop counted for the rest of the attempt.
**The fix.** A stop counts no more once the guest has been seen to run.
**The test.** `tests/defects/paused/old_stop_is_taken_for_a_suspend.py`
