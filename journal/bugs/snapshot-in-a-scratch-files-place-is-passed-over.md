# A snapshot that takes a scratch file's name and inode is passed over
Cause: boot. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** After a pull backup, a snapshot reused the scratch file, while the daemon was stalled. The host lost power, and another booted the base image, without confirmed writes.
**What caused it.** [The list of idle overlays](idle-overlay-keeps-a-domain-down.md) knew a scratch file by its name and inode alone, however much was written to it.
**The fix.** A scratch file is also known by its first cluster of data, which a backup writes only once (`word_for_scratch_file`). One that has no data yet is passed over only until it is written to. So is one that was written over 5 s after its disk.
A later overlay would need the same name, inode and first data, and a disk that was written in its last 5 s. The time of birth would not do, since `qemu-img create` keeps it.
**Its cost.** A restart also waits if the host is lost within 5 s of the backup's first copy of data, or of a write to a scratch file that has only zeros. The host reads the file's first table and one cluster every 5 s, and writes to the store once more for each backup, or every 5 s while the backup copies only zeros.
**The test.** `tests/defects/boot/snapshot_in_a_scratch_files_place_is_passed_over.py`, and `Traces.AScratchFile*`
**Later.** `snapshot_in_a_scratch_files_place_is_passed_over.py` was deleted with the feature that it tested.
