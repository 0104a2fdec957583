# A daemon that is killed as it mounts a disk read-only leaves a writable mount
Cause: disks. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `5a8d6a8` first describes it.
**How it showed.** It was found by reading. With the mount put into that state by hand, the domain moved and kept its disk, but the source still had the disk's file mounted on itself. Until `umount FILE` or a reboot, that host cannot delete or rename the file, or unmount its file system.
**What caused it.** `guest/libvirt/shield.cc` binds the file and then makes the mount read-only, in two calls. It knows its own mounts only by their being read-only.
**The fix.** Before it mounts a file, the daemon notes beside libvirt's state that the file is no mount point. Whichever daemon lowers the shield then unmounts it, read-only or not. That costs one `statx` and one write for each disk.
`move_mount` would make it one step, but would also make the mount read-only in QEMU's own namespace, which no test has had.
The note was in `run_dir` at first, and the mount stayed if that was emptied as well. Now a daemon that starts unmounts what the notes of lost instances name, if the inode is still the same.
A file that was an administrator's mount point before is not noted, so a writable mount on top of that one stays.
**The test.** `tests/defects/arrival/killed_daemon_leaves_a_mount_on_a_disk.py`, and `emptied_run_dir_leaves_a_mount_on_a_disk.py`
