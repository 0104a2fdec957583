# A dry run vouches for a block device that is rewritten after it
Cause: disks. State: fixed.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** Each host had its own copy of a read-only block device. After a dry run the destination's copy got other content. The drain exited with 0, and the guest's device had other bytes: three times of three, with no fault. Without the dry run it refused.
**What caused it.** `content.cc` keeps a device's digest for ten minutes, by its number alone. The dry run now reads devices, and the move takes its digest.
**The fix.** None yet.
**The fix.** The kernel's counts of written and discarded sectors are a device's version. They miss a write from below or from another host, so a digest that has been used also expires after ten times its reading, and within 10 minutes.
**The test.** `tests/defects/disks/dry_run_vouches_for_a_device_that_is_rewritten.py`
