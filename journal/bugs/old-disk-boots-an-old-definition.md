# A host that returns with an old disk boots its domain from an old definition
Cause: boot. State: fixed.

**Found by.** An independent tester of the operator's tools.
**How it showed.** A domain got an overlay, and the guest wrote to it. Its host came back with its system disk as it had been before. Gangway booted the domain on its base image, and published that definition over the newer one.
**What caused it.** A host's own definition counted as the newest whenever the guest had run nowhere else since. Nothing told a definition that had not been published yet from one that was older than the published one.
**The fix.** The record counts its owner's changes of the definition (`redefinitions`), and the host notes each count on its disk before it asks for it. A host that knows of fewer than the record boots the store's definition, and keeps a copy of its own. That costs one synced file for each change.
**The test.** `tests/defects/boot/old_disk_boots_an_old_definition.py`
