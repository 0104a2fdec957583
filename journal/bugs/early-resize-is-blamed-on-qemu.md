# A resize at the start of a move is blamed on the version of QEMU
Cause: answers. State: fixed.

**Found by.** [An independent review of the record of `afc02fca`](../record-before-the-last-fixes.md).
**How it showed.** `virsh blockresize` aborted a move, as it should. But the reason was that "its QEMU keeps dirty bitmaps in a way that Gangway does not know", with the advice to use `virsh migrate`.
**What caused it.** `DirtyBitmaps` finds its bitmaps in QEMU's heap by the disk's size, which it has read a moment before. After a resize in between it found none.
**The fix.** If it finds none, it reads the size again, and reports a resize if that differs.
**The test.** `test_a_resize_as_tracking_begins_is_not_blamed_on_qemu`
