# After a backup is accepted, a host that returns boots a domain that was restarted elsewhere
Cause: doubled. State: fixed.

**Found by.** An independent review of the fixes to the store and the commands.
**How it showed.** A host lost power after the backup, and its domain was restarted. After the restore it returned while the new host was silent, and booted the domain again.
**What caused it.** A host may start a domain that its guard saw run until the power went, whoever is silent. But only the lost store knew of the restart.
**The fix.** No guard vouches for a record from a backup. So after a restore, every silent host holds such domains up until `confirm-off`.
**The test.** `tests/defects/doubled/returning_host_vouches_against_a_backup.py`
**Later.** `returning_host_vouches_against_a_backup.py` was deleted with the feature that it tested.
