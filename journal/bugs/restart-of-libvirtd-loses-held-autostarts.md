# A restart of libvirtd loses the autostarts that the hook holds
Cause: down. State: fixed.

**Found by.** An independent review of the check of autostarts.
**How it showed.** With Gangway down, libvirtd answered nobody for 30 s after a boot. It was restarted in that time, and no domain ever started.
**What caused it.** libvirt notes that it has made its autostarts before it makes the first. The [hold](../autostart-check.md) had made that moment long.
**The fix.** The hook removes that note while it waits, and puts it back if its libvirtd is still there.
**The test.** `test_a_restart_of_libvirtd_loses_no_autostart_that_is_being_held` in `tests/e2e/test_second_copies.py`
