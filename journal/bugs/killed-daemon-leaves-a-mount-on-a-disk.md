# A daemon that is killed as it mounts a disk read-only leaves a writable mount
Cause: disks. State: open.

**How it showed.** It was found by reading. With the mount put into that state by hand, the domain moved and kept its disk, but the source still had the disk's file mounted on itself. Until `umount FILE` or a reboot, that host cannot delete or rename the file, or unmount its file system.
**What caused it.** `guest/libvirt/shield.cc` binds the file and then makes the mount read-only, in two calls. It knows its own mounts only by their being read-only.
**What was tried.** Nothing yet. `open_tree`, `mount_setattr` and `move_mount` would make it one step, from Linux 5.14 on.
**The test.** `tests/defects/arrival/killed_daemon_leaves_a_mount_on_a_disk.py`
