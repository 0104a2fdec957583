# `virsh destroy` of the spare copy gives no event if it falls into a look at the domain
Cause: meanwhile. State: fixed.

**Found by.** `test_an_event_tells_what_may_have_reached_only_the_spare_copy[destroy]`, which failed once in CI, and in the first of its runs under `tools/shake`.
**How it showed.** The destroy succeeded, the guest ran on at its destination, and no event said so. The source logged "libvirt has not yet seen its QEMU end".
**What caused it.** The source first asks whether the copy's process lives, and then asks libvirt for the domain's state. A copy that ended between the two answers was forgotten as one that libvirt had not yet seen end, which skipped the event and the tidying of its disks' owners.
A copy that ended during the source's last check, which can read disks for hours, was taken for one that Gangway had ended itself.
**The fix.** The source asks about the process again after libvirt's answer, and again just before it ends the copy. Only a destroy that meets Gangway's own last call still gives no event.
**The test.** `test_an_event_tells_of_a_destroy_just_after_libvirt_has_called_the_copy_paused` holds the last call of that look. The second window has no test of its own.
