# With NFS 3, a lock that outlasts a move hangs the destination's libvirtd
Cause: disks. State: fixed.

**Found by.** An independent review on stock hosts.
**How it showed.** For a minute after a move, `virsh destroy` took 20 s for each disk.
**What caused it.** The destination held libvirt's lock on each disk for a minute, unless it saw a lock by which the source asked it to let go.
**The fix.** The destination takes no lock. [The source's hook](moved-domain-keeps-a-label.md) guards the files while the source's daemon is down.
**The test.** `tests/e2e/test_moved_disks.py::test_a_move_leaves_no_label_and_no_lock`. The case with a real NFS server has not been run again.
