# `store accept` doubles an emulated guest whose host is silent
Cause: doubled. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** A backup from before a drain was accepted while the guest's real host was cut off and its former host was off. The guest was started on a third host, and ran twice.
**What caused it.** The gate waits only for hosts that have disputed the store. One that has been silent throughout has not, and only domains wait for every silent host.
**The fix.** The acceptance notes each host that is silent. No emulated guest is restarted until that host has checked in or is known to be off, or `gangway vm reboot` overrides it.
**The test.** `tests/defects/doubled/accepted_backup_doubles_a_silent_hosts_guest.py`
