# A host with an old disk refuses the definition that it wrote itself
Cause: down. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** A domain with a local disk stayed down after its host had gone back to before a change of its label.
**What caused it.** [The fix for old disks](old-disk-boots-an-old-definition.md) booted the store's definition, and checked it as if another host had written it.
**The fix.** It is trusted if the domain has never come from another host, and the store says that this host wrote it. A transient domain's already was.
**The test.** `tests/defects/boot/old_disk_refuses_a_local_disk.py`
**Later.** `old_disk_refuses_a_local_disk.py` was deleted with the feature that it tested.
