# `store accept` doubles an emulated guest whose host is silent
Cause: doubled. State: open.

**How it showed.** A backup from before a drain was accepted while the guest's real host was cut off and its former host was off. The guest was started on a third host, and ran twice.
**What caused it.** The gate waits only for hosts that have disputed the store. One that has been silent throughout has not, and only domains wait for every silent host.
**What was tried.** Nothing beyond [the fix for hosts that answer](accepted-backup-starts-a-running-guest-again.md). It does not show if the former host is up, since that names the guest as unmanaged.
**The test.** `tests/defects/doubled/accepted_backup_doubles_a_silent_hosts_guest.py`
