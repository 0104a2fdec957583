# A qcow2 image's data file is not compared if root cannot read the image
Cause: disks. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1b75899` first describes it.
**How it showed.** By reading. On a file server that squashes root, a move did not see that an image keeps its data in another file, which may be another at the destination.
**What caused it.** A header that could not be read was taken for one that names no file.
**The fix.** The header is read as the image's owner. If that fails too, the domain is refused.
**The test.** `tests/unit/guest/libvirt_access_test.cc`, `Access.FindsTheDataFileOfAnImageThatOnlyItsOwnerCanRead`
