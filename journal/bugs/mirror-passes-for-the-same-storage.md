# A mirror, or a namesake of a dm-crypt device, passes for the same storage
Cause: disks. State: fixed.

**Found by.** An independent review of `67402373`, by reading.
**How it showed.** Not reproduced on real storage. All ceph-fuse mounts have one source, so only inodes told two file systems apart.
**What caused it.** An identity was made of names that a host chooses.
**The fix.** The destination must see the hard link that the source has just made. On storage without hard links it must see an empty file instead. Where the source can make neither, the inode still decides. A mapping without a stored UUID is named by the devices under it.
**The test.** `tests/unit/libvirt/identity_test.cc`
