# A backup of protocol 6 from the middle of a move does not open
Cause: store. State: fixed.

**Found by.** An independent review of the upgrade.
**How it showed.** Such a backup was restored after the upgrade. Every control daemon exited, until the domain's record was deleted by hand.
**What caused it.** [An old move is refused](../upgrade.md#what-is-in-doubt), so that the old daemons can finish it. Nobody can finish a backup's.
**The fix.** The refusal waits for the store's probation. If the store proves to be restored, the record is dropped with no verdict, as `store accept` drops a new one.
**Its cost.** A control host that is upgraded during a live move exits after 8 s, and not at once. If it was the coordinator, the old ones wait for that long.
**What it does not cover.** A site's own etcd that fewer than two hosts dispute looks like a live store. The manual has the step for it.
**The test.** `OldDomainsTest.AnOldMoveInABackupIsDroppedWithoutAVerdict`, `tests/defects/store/old_backup_with_a_move_does_not_open.py`
