# One attribute gives any file of the destination to QEMU's user
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `<gl enable='no' rendernode='etc/shadow'/>` passed the check of XML, and libvirtd changed that file's owner for good.
**What caused it.** The check listed elements but not attributes, and saw a path only by its leading `/`.
**The fix.** Attributes are listed too: those that libvirt 9.0's schema gives the listed elements and that name no file, and some of later releases.
A domain with any other attribute needs an entry in `guests.allow`, which the dry run names.
**The test.** `tests/unit/guest/libvirt_access_test.cc::RefusesWhatReachesTheHost`
