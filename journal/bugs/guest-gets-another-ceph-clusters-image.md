# A guest gets the image of another Ceph cluster
Cause: disks. State: fixed.

**Found by.** An independent review on stock hosts.
**How it showed.** Each rack's `ceph.conf`, or its name for the monitor, led to its own cluster. The drain exited with 0.
**What caused it.** Equal XML was taken for the same disk.
**The fix.** A domain needs its servers' names and its Ceph configuration to lead to a common address or fsid. Names that lead to one server by different addresses are now refused too.
**The test.** `tests/defects/disks/guest_gets_another_ceph_clusters_image.py` and `tests/unit/libvirt/servers_test.cc`
