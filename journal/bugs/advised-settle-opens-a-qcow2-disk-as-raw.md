# The advised `vm settle` opens a qcow2 disk as raw
Cause: disks. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** An image had been converted to qcow2 under its name. The domain was settled on a host with an older definition, by the command that `vm settle` printed. The guest got the image as a raw disk.
**What caused it.** `name_disks()` takes only the path from the saved definition, and `set_disks()` keeps the older format for an equal path.
**The test.** `tests/defects/settle/advised_settle_opens_a_qcow2_disk_as_raw.py`
