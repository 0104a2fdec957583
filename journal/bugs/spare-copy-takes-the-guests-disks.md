# The spare copy of a move takes the disks away from the running guest
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** On stock Debian with NFS, a restart of libvirtd at either end of a move, or the death of either spare QEMU, made the guest's writes fail. The drain exited with 0.
**What caused it.** A libvirt that sees its QEMU end outside its migration calls gives the domain's files to root, and NFS checks the owner at each write. Gangway also killed the source's copy if libvirtd was silent.
**The fix.** The arriving copy gets `<seclabel model='dac' relabel='no'/>` on each shared file (`guest/libvirt/owners.h`). The source's copy cannot get one, so it is never killed, and while it is spare
both daemons hold the byte of each file that libvirt locks before it changes an owner. They put back an owner that has changed all the same, and log that.
It costs this: once a moved domain stops, its disks stay with QEMU's user. A lock alone [was not enough](owners-change-when-no-lock-is-heeded.md). SELinux labels were not tried.
**The test.** `tests/e2e/test_domain_owners.py`, and three scripts for whole machines in `tests/defects/arrival/`.
