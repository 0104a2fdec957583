# A disk that is plugged in as a move begins is swapped for another
Cause: disks. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A local disk was attached while the `before_move` hook ran. The guest went on with the destination's file of that name.
**What caused it.** Storage was checked once, by the coordinator, against an earlier XML.
**The fix.** The source lists the files that its QEMU has open, and the destination compares those that its own QEMU has opened from the offered XML (`migration/same_disks.h`). The source looks again when its last job begins, and the destination before it loads the state, in the pause.
The destination's answer has a new form, so the protocol version is 6.
**The test.** `tests/e2e/test_domain_disks.py::test_what_only_the_open_files_show_aborts_the_move`
