# A destination that cannot label one file gives the running guest's disks to root
Cause: arrival. State: fixed.

**Found by.** An independent review of the changes to moves since 0.2.0.
**How it showed.** With no fault, the dry run passed, the move aborted in Prepare, and the guest ran on at its source with a disk of root's. On NFS its writes then fail. It showed on libvirt 9.0 and 11.3, with a console's socket that the destination lacked. A kernel that a neighbour with another user had booted from did the same.
**What caused it.** libvirt sets all owners in one transaction, and undoes a failed one by giving the earlier files to root. That comes before the hook `stopped`, so no mount guards them. `virsh migrate` has this too, but [the label that 0.2.0 added](moved-domain-keeps-a-label.md) prevents it.
**The fix.** Each other file that libvirt labels is a need: it must exist, and no domain of another user may have it. The dry run knows that, and the destination asks again just before Prepare.
If libvirt fails for yet another reason, the destination's daemon gives the disks back. It looks every millisecond, so a write in between can still fail. [The options](../owners-in-prepare.md).
**The test.** `tests/e2e/test_owners_in_prepare.py`, and `tests/defects/disks/failed_prepare_gives_the_guests_disk_to_root.py`
