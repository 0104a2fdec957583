# With default ownership, a drain with no fault hangs the source's libvirtd
Cause: arrival. State: fixed.

**Found by.** An independent review.
**How it showed.** An independent review drained 14 domains with 4 disks each. After 150 s, 8 had moved and 46 moves had been aborted, since libvirtd answered nothing. One domain with one disk took 10 s too long.
**What caused it.** The fix of [the disks' owners](spare-copy-takes-the-guests-disks.md). Whenever a domain ends, also in Confirm, libvirt takes the lock of each disk to remove its attributes. Both daemons held that lock, so libvirt waited 10 s for each disk, with the domain locked.
**The fix.** The source lets go for the time of Confirm, and locks another byte meanwhile, on which the destination lets go too. That drain now takes 5 s.
It costs this: if the source's QEMU dies by itself just as Confirm begins, or libvirt does not know the file system for a shared one, the disks are root's for a moment, until the source puts the owners back. libvirt knows NFS, which checks the owner at each write.
**The test.** `tests/e2e/test_domain_owners.py::test_a_move_with_no_fault_does_not_make_libvirt_wait_for_the_locks`
