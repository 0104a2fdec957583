# `vm settle --disk` puts a LUKS disk's encryption on its overlay
Cause: disks. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** The domain could not start.
**What caused it.** Only the path and the format of the disk were replaced.
**The fix.** The disk as it was becomes the overlay's backing store, with its format and its encryption.
**The test.** `tests/defects/settle/settled_disk_keeps_the_old_encryption.py`
