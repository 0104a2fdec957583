# A rightly named disk keeps its old backing chain
Cause: disks. State: fixed.

**Found by.** An independent test of the new `vm settle`, before its release.
**How it showed.** An overlay had been made anew under its old name. The guest read data that it had overwritten.
**What caused it.** libvirt prefers the definition's chain to the images' headers.
**The fix.** Where a qcow2 layer's header names another file that exists, the header counts.
**The test.** `tests/defects/settle/named_disk_keeps_its_old_backing_chain.py`
