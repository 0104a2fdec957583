# A disk stays read-only on a host that has lost its `run_dir` in a move
Cause: disks. State: fixed.

**Found by.** An independent review.
**How it showed.** An independent review emptied the source's `run_dir` in a move that was then aborted. With `namespaces = []` in `qemu.conf` the guest stayed paused for ever, since QEMU could not open its disk for writing.
**What caused it.** Only a note in `run_dir` told of the read-only mount over the disk (`guest/libvirt/shield.h`).
**The fix.** Those mounts have flags that mean nothing for an image, `nosymfollow` among them. A daemon that starts with no such note unmounts each file that has them. Linux before 5.10 does not keep that flag, so there the mount still stays.
The test also runs with mounts as under systemd, where they propagate to QEMU's own namespace.
**The test.** `tests/e2e/test_domain_leftovers.py::test_no_disk_stays_read_only_after_an_abort_though_run_dir_was_emptied`
