# The end of the source's copy gives a qcow2 image's data file to root
Cause: arrival. State: fixed.

**Found by.** An independent review of the changes to moves since 0.2.0.
**How it showed.** Under libvirt 11.3, the source's paused QEMU died just after the handover. The guest ran at its destination, and the file with its data belonged to root. On NFS its writes then fail.
**What caused it.** `files_at_risk()` lists a disk's `<source>`, but not its `<dataStore>`, whose owner libvirt restores too.
**The fix.** It lists that too. The destination's libvirt is not told of the data file, and left it alone when its copy was killed.
**The test.** `tests/defects/disks/spare_copy_gives_a_data_file_to_root.py`
