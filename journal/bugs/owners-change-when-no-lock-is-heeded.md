# The guest's disks go to root if the source's copy dies and no lock is heeded
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `cc89c90` first describes it.
**How it showed.** With `remember_owner = 0`, or with both daemons down, the source's paused QEMU was killed after the handover. Its libvirt gave the disks to root, which makes the guest's writes fail on NFS.
With the lock held, that libvirt waited 10 s for each disk.
**What caused it.** Only a lock kept libvirt away. That ends with its daemon, and libvirt takes it only if it remembers owners.
**The fix.** From the save until that copy has ended or resumes, the source mounts each such file read-only onto itself (`guest/libvirt/shield.h`). libvirt then neither locks the file nor changes it.
It costs a mount for each disk in the pause, and an unmount in an abort. The mount [first outlived a lost `run_dir`](disk-stays-read-only-after-a-lost-run-dir.md).
**The test.** `tests/e2e/test_domain_owners.py::test_the_sources_copy_dies_while_no_daemon_holds_a_lock`
