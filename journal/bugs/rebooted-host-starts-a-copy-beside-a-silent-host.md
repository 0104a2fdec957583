# A rebooted host starts a domain that runs on a silent host
Cause: doubled. State: open.

**Found by.** A reading of the code.
**How it showed.** Its source was not confirmed off, and the domain was started by hand on a host without a daemon. It ran twice.
**What caused it.** Such a source does not wait for silent hosts.
**What was tried.** The control hosts hear the same whether a silent host runs the domain or not. So the only cure is to wait for all hosts, and in a large fleet some are always silent: no autostart would work after a reboot in a move.
A host that was confirmed off does wait, and the manual has that step first.
**The test.** `tests/defects/doubled/rebooted_host_starts_a_copy_beside_a_silent_host.py`
