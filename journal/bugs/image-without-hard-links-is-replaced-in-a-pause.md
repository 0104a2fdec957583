# A guest stays paused if its image is replaced on storage without hard links
Cause: paused. State: open.

**Found by.** A reading of the code.
**How it showed.** The image was replaced in the pause. The domain stayed paused at its source, whose log named the daemon's descriptor of the real image.
**What caused it.** QEMU 7.2 opens the image again by its path.
**What was tried.** Three ways to put an open file without a name back at its path. A bind mount of the descriptor, and a link from it, both fail with ENOENT. A symbolic link to it is of no use, since QEMU's user may not open root's descriptors.
Only a copy is left, which may take hours and fill the storage. That is left to the administrator.
**The test.** `tests/defects/disks/image_that_is_replaced_without_hard_links_keeps_a_guest_paused.py`
