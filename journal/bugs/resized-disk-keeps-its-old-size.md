# A SCSI disk that is grown during a move has its old size afterwards
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** `virsh blockresize` succeeded while the first pages crossed. After the move every write of the guest to the new space failed.
**What caused it.** The first pages cross outside libvirt's job, and the destination's QEMU had read the size as it started. A SCSI disk's size is in neither the XML nor the device state.
**The fix.** The source notes each written disk's size for the offer, and compares it once the job keeps others out. A difference aborts the move, which is tried again. It costs two calls to libvirt for each disk, outside the pause.
**The test.** `tests/defects/meanwhile/resized_disk_keeps_its_old_size.py`
