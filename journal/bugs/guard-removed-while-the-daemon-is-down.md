# A domain runs twice if the guard is removed while its daemon is down
Cause: doubled. State: open.

**How it showed.** There was no power probe. The hook was removed while the daemon was down, and the host lost power. After a true `confirm-off` the domain was started elsewhere. The host returned, and libvirt autostarted it too.
**What caused it.** Only the daemon looks at the hook. Nothing tells the control hosts how long the host ran without its daemon.
**What was tried.** [The daemon puts the hook back](removed-guard-is-not-noticed.md), and with a probe a domain waits for a host that ran unattended for 5 minutes. Neither covers this.
**The test.** `tests/defects/doubled/guard_removed_while_the_daemon_is_down.py`
