# A disk with `cache=unsafe` loses its latest writes in a move
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** At the destination the guest read old data from a shared block device. The drain said "safe".
**What caused it.** QEMU does not flush such a disk, and Gangway passes libvirt's flag that allows that.
**The fix.** Such a domain is refused, and the dry run says so. So is one with a `shareable` disk that goes through its host's cache, since a drain parts the domains that share it.
A flush was not chosen, since it could put many seconds of writing into the pause.
**The test.** `tests/unit/guest/libvirt_description_test.cc::NamesADiskWhoseWritesAnotherHostWouldMiss`
