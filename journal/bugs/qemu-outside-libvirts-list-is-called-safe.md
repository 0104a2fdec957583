# A host is called safe while it runs a QEMU that no list has
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** libvirt had lost a running domain in a downgrade, or had first started after the daemon.
**What caused it.** Only libvirt was asked, and only on the hosts that had registered it.
**The fix.** Every host that is in touch is asked for its QEMU processes, for each answer.
**The test.** `tests/defects/safe/qemu_that_libvirt_has_lost_is_called_safe.py`, `tests/defects/safe/libvirt_that_starts_after_the_daemon_is_called_safe.py`, `tests/unit/agent/local_system_test.cc`
