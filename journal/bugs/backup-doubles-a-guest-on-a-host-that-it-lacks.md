# After a backup is accepted, a guest on a host that was added since runs twice
Cause: doubled. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** A rack was added after the backup, and the guest was drained into it. Its new host's daemon was down when the backup was accepted, and the guest was booted again on its old host.
**What caused it.** Every wait went over the hosts that the backup knows.
**The fix.** The acceptance notes, for each host that is not live, the digest of the lost store's hosts, which the hosts' marks have (`FromBackup`). A guest that is lost with that boot waits until the store has the same hosts, or for `gangway vm reboot`.
So after hosts were added or forgotten since the backup, such guests may need that command.
**The test.** `tests/defects/doubled/backup_lacks_a_silent_host.py`
