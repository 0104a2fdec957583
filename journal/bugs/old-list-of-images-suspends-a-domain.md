# A daemon that returns suspends a domain whose backup has replaced an overlay
Cause: paused. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A source's daemon died in a pause, and the guest ran on. A backup committed its overlay, deleted it, and made a new one of that name. The next daemon suspended the domain, and called the stale overlay "the guest's own image". With no new overlay, it put the deleted one back.
**What caused it.** The list of images outlived the attempt, and an image that QEMU no longer wrote to was taken for one that it had lost.
**The fix.** The list has libvirt's number of each image, which is never used again. An image counts only while it is the top of a disk (`own_images.cc`).
**Its cost.** The hard link of such an image stays if it is its last name, and the log names it. For a domain that has stopped too, nothing tells the two cases apart, and the log says so.
**The test.** `tests/defects/paused/old_list_of_images_suspends_a_domain.py`, also with `once`
