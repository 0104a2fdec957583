# The order of NFS mounts keeps domains from moving
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373` on stock hosts.
**How it showed.** Each destination had "other storage".
**What caused it.** Two exports of one file system share a device number, and the first mount with that number named both.
**The fix.** The file's own mount is used.
**The test.** `tests/defects/disks/order_of_nfs_mounts_keeps_domains_in_place.py`
