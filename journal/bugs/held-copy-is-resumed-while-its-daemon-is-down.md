# The source's paused copy can be resumed while its daemon is down
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** The source's daemon was killed between the handover and the commit. `virsh resume` there succeeded, and the domain ran on both hosts.
**What caused it.** Only a job of libvirt's kept others from resuming that copy, and the job ends with the daemon's connection, or with libvirtd.
**The fix.** QEMU refuses `cont` while it dumps memory. Before the root is sent, it is made to dump one byte into a full pipe of which it has both ends (`guest/libvirt/latch.h`).
A stopped QEMU would hang libvirt's calls, and a process that keeps the job would not outlast libvirtd. The destination's copy needs no latch: libvirt destroys it with its job, and after that it is the guest.
A first version ended the dump while the domain had no job, which crashes libvirtd 9.0. So did [a daemon that died just then](libvirtd-crashes-as-a-latch-opens.md).
It costs two commands of the monitor in each pause (about 20 ms, in five moves at a load of 80 on 32 cores), and the taint `custom-monitor` after a late abort. If a security policy refuses them, [the domain stays](move-goes-on-without-its-latch.md). No AppArmor or SELinux was tried.
**The test.** `tests/e2e/test_held_copies.py::test_the_sources_copy_cannot_be_resumed_whatever_is_down`
