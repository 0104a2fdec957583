# A snapshot that takes a scratch file's name and inode is passed over
Cause: boot. State: open.

**Found by.** An independent tester of the last fixes for domains.
**How it showed.** After a pull backup, a snapshot reused the scratch file, while the daemon was stalled. The host lost power, and another booted the base image, without confirmed writes.
**What caused it.** [The list of idle overlays](idle-overlay-keeps-a-domain-down.md) knows a scratch file by its name and inode alone, however much is written to it.
**What was tried.** Nothing yet. Scratch files could be left out of the list, so that such a restart waits again.
**The test.** `tests/defects/boot/snapshot_in_a_scratch_files_place_is_passed_over.py`
