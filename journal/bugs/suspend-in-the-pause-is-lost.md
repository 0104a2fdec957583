# `virsh suspend` in the pause succeeds, and the guest runs
Cause: meanwhile. State: open.

**How it showed.** `virsh suspend` was given while Gangway had paused the domain. It reported success, and the domain ran at its destination.
**What caused it.** libvirt allows the command during a migration. On a paused domain it does nothing, and keeps no trace of it.
**What was tried.** Nothing was built, since the daemon has no way to learn of the command. A suspension before the pause [is kept](suspended-domain-is-resumed.md).
**The test.** `tests/defects/meanwhile/suspend_in_the_pause_is_lost.py`
