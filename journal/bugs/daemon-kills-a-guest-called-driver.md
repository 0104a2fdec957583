# `gangwayd` kills a guest that is called `driver`
Cause: deleting. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** Its QEMU got the SIGHUP that was meant for libvirtd.
**What caused it.** That domain's pid file has the name of libvirtd's own, and whoever held its lock was taken for libvirtd.
**The fix.** `find_libvirtd()` checks the holder's program. Since such a domain takes that file away, it also reads the pid files of `libvirtd` and `virtqemud`.
**The test.** `tests/defects/guards/daemon_kills_a_guest_called_driver.py`
