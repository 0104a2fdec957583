# An image that is replaced late in a move becomes the guest's disk
Cause: disks. State: partly fixed.

**How it showed.** An image was replaced by a rename in a move's last rounds. The destination noticed, and the move was aborted. The next attempt succeeded, with the new file.
**What caused it.** QEMU opens its images again by their paths when it ends a migration's stream, and so closes the old file. The source had last looked when that stream began, which can be minutes earlier.
**The fix.** The source looks again just before it asks for the pause, and each second while it waits for it. That costs one more question to libvirt before each pause.
A file that is replaced after the last look, in the pause or up to a second before it, is still swapped in. QEMU opens the path by itself, as in any migration, and libvirt leaves no step between the stop and that.
**The test.** `tests/e2e/test_domain_disks.py::test_an_image_that_is_replaced_in_the_last_rounds_stays_the_guests`, and for what is left `tests/defects/disks/image_is_replaced_in_the_pause.py`
