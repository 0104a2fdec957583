# An earlier source removes the link of a later move
Cause: disks. State: partly fixed.

**Found by.** A developer, who tried a suspicion that a review had listed.
**How it showed.** In a unit test, a source's daemon had died before it removed the link `.gangway-UUID-INODE`. It returned while another host was moving that domain, and removed that move's link.
An image that was then replaced in the pause could not have been put back, as on storage without hard links.
**What caused it.** Every move of a domain gives the link the same name. A list in `run_dir`, or its copy in `/run/libvirt/gangway`, did not tell whose the link was by now.
**The fix.** A source locks one byte of the image while it needs the link. Others leave a link that is locked, unless the guest goes on at their end.
A name for each move was rejected: whoever restarts a domain would have to search the directory for links.
**Its cost.** Each move opens each written image twice more, outside the pause. The lock ends with its daemon, so a link is unprotected if the later source's daemon has died too, or if the storage shares no locks.
**The test.** `tests/unit/guest/libvirt_own_images_test.cc`; for what is left, `tests/defects/deleting/earlier_source_removes_a_later_moves_link.py`
