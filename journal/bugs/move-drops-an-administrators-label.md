# A move drops an administrator's relabel='no', and takes a file from its owner
Cause: disks. State: open.

**Found by.** An independent review of the changes to moves since 0.2.0.
**How it showed.** A user's ISO was put into a running domain's drive with that label. After a drain the label was gone, and the file belonged to QEMU's user for good. `virsh migrate` keeps both.
**What caused it.** `without_old_labels()` removes every label of a disk whose target has none in the definition. It looks neither at the file, nor at whether 0.2.0 would have labelled it.
**The test.** `tests/defects/disks/move_drops_an_administrators_label.py`
