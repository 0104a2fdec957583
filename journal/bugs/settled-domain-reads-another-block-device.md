# A settled domain reads another block device as its base image
Cause: disks. State: fixed.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** A source was lost in the pause. A third host had another device at the path of the base image, and the dry run refused it. `vm settle` on that host exited with 0, and the guest booted from the other image.
**What caused it.** A device's need is `optional`, and takes the place of `copy`. `is_about_files()` does not keep that in a verdict, and `check_keepers_files()` compares only `content`.
**The fix.** None yet.
**The fix.** A verdict keeps the needs of block devices and optional media, and `vm settle` compares those too.
**The test.** `tests/defects/settle/settled_domain_reads_another_block_device.py`
