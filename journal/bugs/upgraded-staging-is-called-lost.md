# A staging of 0.2.0 is called lost after the upgrade
Cause: answers. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** After the upgrade, the report of an open staging had no guest as staged, and said that the host "has lost staged pages, or has erased them from a full disk". The dry run said that all pages were good, and a drain used them.
**What caused it.** 0.2.0 wrote no `StagedNote`, so hosts list no guest for its logs. `StagedHosts::why_not_held()` takes that for a loss.
**The fix.** A host that has pages but no lists reports them without an owner. They then count for each guest that was staged there.
**The test.** `tests/defects/answers/upgraded_staging_is_called_lost.py`
