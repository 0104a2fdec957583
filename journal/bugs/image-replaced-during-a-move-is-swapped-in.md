# An image that is replaced late in a move becomes the guest's disk
Cause: disks. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `429b39f` first describes it.
**How it showed.** An image was replaced by a rename in a move's last rounds, or in its pause. The guest went on with the new file, and its own was gone.
**What caused it.** QEMU opens its images again by their paths: when it ends a migration's stream, and when the guest runs again at either end. It closes the old file then.
**The fix.** The source looks before it asks for the pause. It also gives each written image a hard link for the attempt (`guest/libvirt/migration/own_images.h`). Whichever end is about to run the guest puts the image back at its path first,
and gives that path back to the other file afterwards. With no hard links the domain stays paused, and the daemon keeps the image open. It costs a link for each image and attempt, and two opens of each in the pause.
A rename between that last look and QEMU's own open, or while the daemon is down, still reaches QEMU, since a path cannot be locked on shared storage. The link keeps the image then, and the daemon suspends the domain when it sees that. What the guest wrote until then is in the other file.
**The test.** `tests/e2e/test_domain_images.py::test_a_guest_keeps_an_image_that_is_replaced_in_its_pause`, and `tests/e2e/test_domain_disks.py::test_an_image_that_is_replaced_in_the_last_rounds_stays_the_guests`
