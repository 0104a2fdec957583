# `virsh reboot` during a drain leaves the guest off
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A guest without an agent was moved while it shut down, and stayed off. One that finished in its last rounds was killed by libvirt after 30 s.
**What caused it.** libvirt's note to reset the guest does not migrate, and the reset cannot get past the migration's job.
**The fix.** Each job looks for that note in libvirt's status file, and the move is tried again later. A guest that ignores the order holds its drain up until that gives up, with the remedy.
**The test.** `tests/e2e/test_domain_events.py::test_a_domain_is_not_moved_while_it_shuts_down_for_a_reboot`
