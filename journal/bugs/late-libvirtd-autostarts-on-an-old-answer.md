# A libvirtd that starts long after the boot autostarts a second copy
Cause: doubled. State: fixed.

**Found by.** An independent test of [the check of autostarts](../autostart-check.md).
**How it showed.** A host rebooted, and its libvirtd did not start. Its domain was started on another host. Once libvirtd was repaired, it started that domain too, on the same LUN, although the coordinator listed the first copy.
**What caused it.** The daemon asked as soon as it ran, and the hook used that answer whenever libvirtd came.
**The fix.** The hook leaves a note when it begins to hold, and the daemon asks only then. A boot's first autostart comes up to a quarter of a second and one answer later.
**The test.** `test_a_libvirtd_that_starts_long_after_the_boot_starts_no_second_copy` in `tests/e2e/test_second_copies.py`.
