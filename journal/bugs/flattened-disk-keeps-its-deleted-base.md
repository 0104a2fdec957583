# A flattened disk keeps its deleted base
Cause: disks. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** At the destination, `virsh blockpull` flattened the disk, and its base was deleted. That host was lost. `vm settle` was given the right file and exited with 0, but `virsh start` failed for want of the base.
**What caused it.** `update_chain()` leaves a `<backingStore>` alone if the image's header names no backing file.
**The fix.** A base that is gone, and that the header no longer names, is dropped from the chain.
**The test.** `tests/defects/settle/flattened_disk_keeps_its_deleted_base.py`
