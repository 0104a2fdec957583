# A host that returns with an old disk boots its domain from an old definition
Cause: boot. State: gone with its feature.

**Found by.** An independent review of the operator's tools.
**How it showed.** A domain got an overlay, and the guest wrote to it. Its host came back with its system disk as it had been before. Gangway booted the domain on its base image, and published that definition over the newer one.
**What caused it.** A host's own definition counted as the newest whenever the guest had run nowhere else since. Nothing told a definition that had not been published yet from one that was older than the published one.
**The fix.** The record counts its owner's changes of the definition (`redefinitions`), and the host notes each count on its disk before it asks for it. A host that knows of fewer than the record boots the store's definition, and keeps a copy of its own. That costs one synced file for each change.
**What is left.** A change that the host [could not note](good-disk-is-taken-for-an-old-one.md), as when `/etc/libvirt` is full, is not counted. If the disk goes back past only such changes, the old definition is booted as before.
**The test.** `tests/defects/boot/old_disk_boots_an_old_definition.py`; for what is left, `old_disk_is_missed_after_a_full_disk.py` beside it
**How it ended.** Gangway no longer restarts domains.
