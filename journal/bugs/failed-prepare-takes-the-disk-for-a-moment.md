# A failed Prepare gives the running guest's disks to root for a moment
Cause: arrival. State: open.

**Found by.** A developer. It is what [the fix of the lasting case](failed-prepare-gives-the-guests-disk-to-root.md) leaves.
**How it showed.** A console's socket went after the destination's last check. The disk's owner changed twice. On NFS a write in between fails.
**What caused it.** libvirt undoes a failed transaction of owners by giving its earlier files to root. `virsh migrate` has this too, and leaves them so.
**What was tried.** [Five options](../owners-in-prepare.md). The causes that need no fault are foretold, and the daemon or the hook gives the disks back. Only `relabel='no'` closes the gap; 0.2.0 had it, and it [broke snapshots](moved-domain-keeps-a-label.md). The cure belongs in libvirt.
**The test.** `tests/defects/disks/failed_prepare_takes_the_disk_for_a_moment.py`
