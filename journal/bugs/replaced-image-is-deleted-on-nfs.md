# On NFS a move deletes the last name of a replaced image
Cause: disks. State: fixed.

**Found by.** An independent review of `67402373` on stock hosts.
**How it showed.** A third machine replaced the image in the last rounds. Neither host noticed, and they removed the hard link.
**What caused it.** NFS clients answered from their caches.
**The fix.** Each folder of the path is refreshed first, and a link is removed only while the server counts another.
**The test.** `tests/defects/disks/replaced_image_is_deleted_on_nfs.py`
