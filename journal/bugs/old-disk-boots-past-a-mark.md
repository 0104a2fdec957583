# A host with an old disk boots its domain in spite of its own mark
Cause: boot. State: gone with its feature.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A domain got an overlay that its host could not publish. The host came back with an older system disk, booted the base image, and removed the mark.
**What caused it.** Only a published change [is counted](old-disk-boots-an-old-definition.md), and a host's own definition was started with no check.
**The fix.** If there is a mark, and its own definition still has the store's disks, the host looks for overlays and commits as any other would. The domain then stays down, and the file is named.
**The cost.** A pull backup or a commit that is under way as such a host loses power can keep the domain down there too, until you `touch` the disk or remove the mark.
**What is left.** A change that leaves no such sign, as `blockcopy --pivot` or one more disk does, or an overlay on a block device. A mark is empty, and does not say which definition it is about. To refuse at every mark would keep down each domain whose host has the change, which is the usual case.
**The test.** `tests/defects/boot/old_disk_boots_past_a_mark.py`, also with `long`; for what is left, `old_disk_boots_the_source_of_a_copy.py` beside it
**How it ended.** Gangway no longer restarts domains.
