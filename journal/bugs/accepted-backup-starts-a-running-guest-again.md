# `store accept` boots a running guest a second time
Cause: doubled. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A backup from before a drain was accepted. The drained host had been off, so its old guests were booted there, and the real ones were then destroyed.
**What caused it.** Recovery began at the acceptance, and never read which guests the hosts call unmanaged.
**The fix.** The gate waits until each accepted host has checked in or is known to be off, and never starts a guest that a host names. A full list of names holds back every emulated guest.
**The test.** `tests/e2e/test_lost_guests.py::test_an_accepted_backup_does_not_start_a_guest_that_has_moved_since`
