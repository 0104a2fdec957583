# A host takes its disk for an old one, although it is not
Cause: boot. State: gone with its feature.

**Found by.** An independent review of the fixes.
**How it showed.** `/etc/libvirt` was full for a moment, as a change of a domain was published. After a later loss of power, that host booted the store's definition in place of its own newer one.
**What caused it.** [The fix for old disks](old-disk-boots-an-old-definition.md) counted each change in the record, even if the host had failed to note it.
**The fix.** The record counts only changes that the host says it has noted. A disk that goes back past only uncounted changes is not recognised, and its old definition is booted.
**The test.** `tests/defects/boot/good_disk_is_taken_for_an_old_one.py`, also with `edit`; for what is left, `old_disk_is_missed_after_a_full_disk.py` beside it
**How it ended.** Gangway no longer restarts domains.
