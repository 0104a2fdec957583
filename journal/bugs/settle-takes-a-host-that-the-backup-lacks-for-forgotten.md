# `vm settle` takes a host that the backup lacks for one that was forgotten
Cause: doubled. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** A domain was handed over to a host that had joined after the backup. That host was cut off, and the store was restored and accepted. `vm list` had the guest as paused at its source. `vm settle` on the source succeeded without `--ignore-silent-hosts`, while `status` said `OTHER HOSTS`, and advised `virsh start`. The guest then ran twice.
**What caused it.** `Settlement::check_former_keepers()` skips an end of the move that the store does not know, and `check_no_rival()` counts only known hosts as silent. Neither looks at `awaits_former_hosts()`.
**The fix.** While former hosts are awaited, an unknown end of the move refuses the request, as a silent end does. Other unknown hosts count as silent third hosts, also for a return and for an autostart.
**The test.** `tests/defects/doubled/settle_takes_a_host_that_the_backup_lacks_for_forgotten.py`
