# A pause waits for a round of the disks that waits for the pause
Cause: stalls. State: open.

**Found by.** `tools/shake` with `libvirt`, in 2 of 16 runs of `test_the_check_is_skipped_if_the_old_disks_cannot_be_read`.
**How it showed.** The move aborted with "tracking the writes to its disks: libvirtd did not answer in 20.0 s". The test's limit of a pause was 60 s.
**What causes it.** A round that began just before the pause still asks QEMU to clear a bitmap. If QEMU is held still first, that call gets no answer, and the pause's own round waits for it. Under the default limit the pause is cancelled after 300 ms. Nothing is lost.
**What is left to try.** Let the pause wait for such calls before it holds QEMU.
**The test.** None yet.
