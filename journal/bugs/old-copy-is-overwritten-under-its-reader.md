# A returning disk overwrites its old copy while another program reads it
Cause: disks. State: fixed.

**Found by.** An independent test of the fix that lets [an old copy give way](../room-for-local-files.md#old-copies). It was never released.
**How it showed.** A backup still read a domain's former backing file when the domain returned to a host that was short of room. The file changed under the reader. With a rescue domain as the reader, the return also failed on QEMU's lock, and the old copy was deleted.
**What caused it.** The old copy became the move's hint, which is written in place. Only a writer kept it from that.
**The fix.** A copy that any program has open does not give way. To remove it would not set its room free either.
**What it cost.** Such a return is refused for lack of room. The drain tries it again for a while, and the dry run does not foresee that.
**The test.** `test_an_old_copy_does_not_give_way_while_another_domain_reads_it` in `tests/e2e/test_room_for_local_files.py`
