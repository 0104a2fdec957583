# A `virsh migrate` that ends just as its copy is taken for abandoned kills the guest
Cause: down. State: fixed.

**Found by.** A developer, who reproduced a suspicion from an independent review.
**How it showed.** A lost domain was started by hand on a host whose daemon was down, and was migrated slowly. After 10 s the destination took its copy for [an abandoned one](abandoned-incoming-copy-keeps-a-domain-down.md). Its call of libvirtd was held up until the migration had succeeded, and then destroyed the running guest.
**What caused it.** The check of the migration's phase and `virDomainDestroy` were two steps, and libvirt has no destroy with a condition.
**The fix.** The daemon stops the copy's QEMU with a signal, reads the phase again, and only then kills it, or else lets it go on (`end_if_awaits_migration`). Finish cannot succeed while QEMU does not answer.
**Its cost.** libvirt logs that copy as crashed. If Finish begins between the first reading and the signal, and the daemon also dies between its two signals, that QEMU needs `kill -CONT`. Such a migration still fails, and the guest runs on at its source.
**The test.** `tests/defects/down/finishing_migration_is_killed_as_abandoned.py`
**Later.** `finishing_migration_is_killed_as_abandoned.py` was deleted with the feature that it tested.
