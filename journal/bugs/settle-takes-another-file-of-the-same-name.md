# `vm settle` takes a copy of the storage for the real one
Cause: disks. State: fixed.

**Found by.** An independent test of the new `vm settle`, before its release.
**How it showed.** A third host had an old copy at the same path, and the guest booted from it.
**What caused it.** The verdict lacked the identity of the storage.
**The fix.** A verdict that may be overruled keeps it, and a third host must match it.
**The test.** `tests/defects/settle/settle_takes_another_file_of_the_same_name.py`
