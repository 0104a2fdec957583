# After a move, block copies, Nova's snapshots and reverts fail
Cause: disks. State: fixed.

**Found by.** Independent reviews of the Nova driver, and of situations from the field.
**How it showed.** QEMU got "Permission denied" on a block copy's target. A revert after a cold boot stopped the guest, and failed likewise.
**What caused it.** The arriving copy got `relabel='no'`, [so that its end would not take the disks away](spare-copy-takes-the-guests-disks.md). libvirt cannot take a label from a running domain, and copies it into snapshots and block copies.
**The fix.** No label. Each end marks its copy while that is spare. libvirt runs the hook `stopped` just before it restores owners, and `release` after that, and in between the hook has the marked files mounted read-only.
A mount by the destination's daemon was considered, and not built. It could only follow Prepare, and a forgotten mount does harm, while a forgotten mark does almost none.
It costs a `mount` for each disk whenever a spare copy ends, outside the pause. That was not timed. The destination now relies on its hook. AppArmor and SELinux were not tried with it.
**The test.** `tests/e2e/test_moved_disks.py`, and `tests/e2e/test_domain_owners.py` for the earlier bug.
