# `vm settle` opens a raw base as its guest's header says
Cause: disks. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** An overlay had been committed into its raw base, on which the guest kept a qcow2 image. The base was named with `--disk`, and the guest got the inner image as its disk.
**What caused it.** `is_like_old` in `set_image()` believes a header without a backing file whenever the old top was qcow2, even if the definition's `<backingStore>` calls that very file raw.
**The fix.** A file has the format that the definition or the administrator gives it, unless it is an overlay on the old disk.
**The test.** `tests/defects/settle/raw_base_is_opened_as_its_guests_header_says.py`
