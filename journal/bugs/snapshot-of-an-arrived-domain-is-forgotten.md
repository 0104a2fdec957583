# A snapshot of a domain that has just arrived is forgotten at its next boot
Cause: boot. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** The destination's daemon died, or lost the store, just after the resume. An external snapshot succeeded. The next `virsh start` booted the base image, without 60 to 138 confirmed writes.
**What caused it.** An arrived domain is transient until the daemon defines it, so libvirt had no definition to change. It was then given the one from before the move.
**The fix.** The definition follows each disk that the running domain has in another place by then (`moved_disks.cc`). The saved domain lists the disks that its owner had already changed for the next boot, and those are left alone. That missed [a snapshot that was still under way](snapshot-under-way-as-a-domain-is-defined.md).
**The test.** `tests/defects/boot/snapshot_of_an_arrived_domain_is_forgotten.py`; `tests/unit/guest/libvirt_moved_disks_test.cc`
**Later.** `tests/e2e/test_domain_early_definition.py` has replaced `snapshot_of_an_arrived_domain_is_forgotten.py`.
