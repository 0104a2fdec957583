# A guest's disks change places if their images have exchanged their names
Cause: disks. State: open.

**How it showed.** Two images of one running domain were given each other's names. The drain moved the domain, whose first disk was then the second's file.
**What caused it.** A disk's file is the one of QEMU's descriptors that its path leads to. Here each path leads to one, but to the other disk's.
**What was tried.** Nothing was built. The kernel's name for a descriptor follows a rename, and QEMU does not say which descriptor is which disk's. A daemon could note the files when it first sees each disk.
**The test.** `tests/defects/disks/two_images_exchange_their_names.py`
