# A path with `..` or `//` keeps a running domain from moving
Cause: disks. State: fixed.

**Found by.** A review of the clients and of local disks.
**How it showed.** An overlay had been made with `qemu-img create -b ../base/x.qcow2`, or a disk's path had two slashes. The running domain was refused, with advice that did not help.
**What caused it.** A name from an image's header was made plain, but one from the XML was not, and a running domain's XML has its whole chain. Such a path counted as outside `guests.disk_directories`.
**The fix.** `plain_name()` does that for both. It keeps a `..` that leads elsewhere after a link. The search for QEMU's node and the destination's check of its disks accept either spelling.
The first fix also dropped a `FOLDER/..` whose folder the destination lacked, so a shut-off domain moved and could not start. The same review found that. Now such a folder must hold an image of the chain, and any other domain is refused.
**The test.** `test_a_running_guest_moves_with_paths_that_are_not_plain`, and the others in `tests/e2e/test_spelled_paths.py`
