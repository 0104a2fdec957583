# `vm settle` opens a raw base as its guest's header says
Cause: disks. State: fixed.

**Found by.** An independent test of the new `vm settle`, before its release.
**How it showed.** The guest got the image that it kept on its disk in place of that disk.
**What caused it.** A header without a backing file was believed whenever the old top was qcow2.
**The fix.** A file has the format that the definition or the administrator gives it, unless it is an overlay on the old disk.
**The test.** `tests/defects/settle/raw_base_is_opened_as_its_guests_header_says.py`
