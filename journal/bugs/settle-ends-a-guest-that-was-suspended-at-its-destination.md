# `vm settle` ends a guest that was suspended at its destination
Cause: deleting. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** The store was lost just after a handover, and the daemon of the destination restarted as the guest resumed. The guest ran there, and was suspended after the restore. `vm settle` on that host ended it.
**What caused it.** The note of the hold stays until there is a verdict. So the host does not report the suspended guest as one that `runs`, the award has `is_shut_off`, and `as_winner()` ends a process that is held.
**The fix.** Finish follows the handover. So a destination reports every finished arrival as the guest, whether it is held or not.
**The test.** `tests/defects/settle/settle_ends_a_guest_that_was_suspended_at_its_destination.py`
