# A guest that is stopped in a backup is started beside its copy on a host that the backup lacks
Cause: doubled. State: fixed.

**Found by.** An independent review of the fixes to the store and the commands.
**How it showed.** The backup was taken while the guest waited for room. It then ran on a new host, which was silent at the acceptance.
**What caused it.** [The earlier fix](backup-doubles-a-guest-on-a-host-that-it-lacks.md) marked a guest only as it became stopped.
**The fix.** The acceptance also marks each guest that is down already.
**The test.** `tests/defects/doubled/stopped_guest_of_a_backup_is_started_twice.py`
