# An earlier source removes the link of a later move
Cause: disks. State: fixed.

**Found by.** A developer, who tried a suspicion that a review had listed.
**How it showed.** In a unit test, a source's daemon had died before it removed the link `.gangway-UUID-INODE`. It returned while another host was moving that domain, and removed that move's link.
An image that was then replaced in the pause could not have been put back, as on storage without hard links.
**What caused it.** Every move of a domain gave the link the same name. A list in `run_dir`, or its copy in `/run/libvirt/gangway`, did not tell whose the link was by now.
**The fix.** The source chooses a random tag for each move, and sends it with its offer. The link's name ends with that, and a host removes only the links in its own list.
Links that a loss of power has left go when the domain's host settles the move or sees the domain run. It searches the directory only if the image has a second name.
**What failed.** At first a source locked one byte of the image while it needed the link. The lock ended with its daemon, and needed storage that shares locks.
**The test.** `tests/unit/libvirt/image_links_test.cc`
