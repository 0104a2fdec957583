# A move drops an administrator's relabel='no', and takes a file from its owner
Cause: disks. State: fixed.

**Found by.** An independent review of the changes to moves since 0.2.0.
**How it showed.** A user's ISO was put into a running domain's drive with that label. After a drain the label was gone, and the file belonged to QEMU's user for good. `virsh migrate` keeps both.
**What caused it.** `without_old_labels()` removes every label of a disk whose target has none in the definition. It looks neither at the file, nor at whether 0.2.0 would have labelled it.
**The fix.** A label goes only where 0.2.0 could have made it: on a file that the domain alone writes, that belongs to QEMU's user, and that the definition names at the same target.
An administrator's live-only label on just such a file cannot be told from those, and still goes. That changes no owner while the guest runs.
**The test.** `tests/e2e/test_moved_disks.py`, and `tests/defects/disks/move_drops_an_administrators_label.py`
