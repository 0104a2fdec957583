# A local disk that shrinks and grows in its move arrives with old bytes
Cause: meanwhile. State: fixed.

**Found by.** An independent review of running guests' disks, before their release.
**How it showed.** `virsh blockresize` down to a size inside a chunk, and up again. The drain committed, and the destination had the chunk's old tail.
**What caused it.** QEMU zeroes that tail in place and sets no bit. It is no new hole, and changes no table of qcow2.
**The fix.** A bitmap with only its last bit set shows that the disk has shrunk, and the attempt is aborted.
**The test.** `tests/e2e/test_unseen_disk_writes.py`
