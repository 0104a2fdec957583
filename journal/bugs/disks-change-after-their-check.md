# A disk that changes during a move is not checked again
Cause: disks. State: fixed.

**Found by.** An independent review of the moves of `67402373`.
**How it showed.** A disk with `cache=unsafe` that was plugged in late was moved. A LUKS image that was made anew was written with its old key. A rewritten CD had its old content at the destination.
**What caused it.** Obstacles came from an earlier listing. Disks were compared by inode and size, which all three keep.
**The fix.** Under the last job the source checks the obstacles again, and compares libvirt's numbers of the images. A file that is only read is also compared by its mtime.
**The test.** `tests/defects/disks/late_disk_with_unsafe_cache_is_moved.py`, `tests/defects/disks/luks_disk_is_written_with_its_old_key.py`, `tests/defects/disks/rewritten_cd_has_its_old_content_after_a_move.py`
