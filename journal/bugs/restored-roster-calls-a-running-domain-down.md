# After a restore, a domain that runs on a silent host is called down
Cause: answers. State: fixed.

**Found by.** A review of the operator's tools.
**How it showed.** After a backup, a host was drained and rebooted. The store was restored while the daemon of the domain's new host was stopped. An event said that the domain had gone down, and `vm list` said to start it.
**What caused it.** The backup's roster was taken for what the host ran until its reboot, and the other host's for all that it had.
**The fix.** Such a roster [is outdated](../rosters.md#after-a-restore-or-an-upgrade). Its domains are `unknown` until every host has given a list or is confirmed off, and no event says that they went down.
**The test.** `GapTest`, in `tests/integration/control/outdated_rosters_test.cc`.
