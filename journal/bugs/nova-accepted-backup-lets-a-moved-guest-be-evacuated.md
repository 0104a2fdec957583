# After `store accept`, a guest that has moved can be evacuated
Cause: doubled. State: open.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** The source was confirmed off, but the instance stayed MIGRATING there. An evacuation then took the running guest's port and volume to a third host. Only QEMU's lock on the image stopped a second copy.
**What caused it.** The backup has no record of the migration. So the coordinator has nobody finish it, and `may_start` allows everything. The driver consults `may_have_left` only if `gangwayd` does not answer.
**The fix.** None yet.
**The test.** `tests/defects/nova/accepted_backup_lets_a_moved_guest_be_evacuated.py`
