# After `store accept`, a guest that has moved can be evacuated
Cause: doubled. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** The source was confirmed off, but the instance stayed MIGRATING there. An evacuation then took the running guest's port and volume to a third host. Only QEMU's lock on the image stopped a second copy.
**What caused it.** The backup has no record of the migration. So the coordinator has nobody finish it, and `may_start` allows everything. The driver consults `may_have_left` only if `gangwayd` does not answer.
**The fix.** The driver [asks the destination](nova-lost-move-counts-as-not-moved.md), and refuses the evacuation. Nova's records still wait for the source's return.
**The test.** `tests/defects/nova/accepted_backup_lets_a_moved_guest_be_evacuated.py`, and `test_no_evacuation_doubles_a_guest_whose_move_the_store_has_lost`
