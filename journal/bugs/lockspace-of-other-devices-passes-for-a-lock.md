# A lockspace for logical volumes passes for a lock on any block device
Cause: doubled. State: fixed.

**Found by.** An independent reading of [the check of autostarts](../autostart-check.md), beside libvirt's `lock_driver_lockd.c`.
**How it showed.** Only in a unit test, since the lab has no file server for a lockspace. With only `lvm_lockspace_dir` set, a plain LUN counted as locked, and so would autostart without any answer. So did a logical volume with only `scsi_lockspace_dir`.
**What caused it.** Either setting counted for every block device. virtlockd uses each only for a device that has that kind of id.
**The fix.** The kernel's description of the device decides which lockspace counts. A device that is missing has no id. The doctor's `locks` uses the same rule.
**The test.** `Locks.CoverADeviceByItsIdOnlyIfItHasThatKindOfId` in `tests/unit/libvirt/lock_manager_test.cc`.
