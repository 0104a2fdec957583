# The doctor vouches for a lock that stops nothing
Cause: answers. State: fixed.

**Found by.** An independent review of an operator's work with real domains.
**How it showed.** With `lock_manager = "lockd"` and no lockspace, the warning about locks went away, and a second copy still started on a block device.
**What caused it.** The doctor only looked for that line in `qemu.conf`. Without a lockspace, virtlockd locks each host's own node of the device.
**The fix.** It reads the lock manager's settings, and requires a lockspace on shared storage or a `<lease>`. With virtlockd's lockspace for files, a running domain must also have its lease there. A disk on the network needs a `<lease>`.
**The test.** `tests/unit/libvirt/lock_manager_test.cc`. The rules for sanlock, and for virtlockd's other lockspaces, were not tried with those daemons.
**The cost.** Containers that share a folder of one machine's disk as their lockspace are warned in vain.
