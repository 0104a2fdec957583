# `vm settle` ends a paused guest whose abort only a lost store knew
Cause: deleting. State: fixed.

**Found by.** A reading of [an earlier fix](accepted-backup-forgets-an-abort.md).
**How it showed.** A source was cut off in the pause. The move was aborted, the destination tidied up, and an older backup was restored. `vm settle` on the source exited with 0, and ended the only copy of the guest's memory.
**What caused it.** Without proof that the guest had never left, the paused copy counted as stale. A destination that has tidied up after an abort looks like one whose guest ran and was deleted.
**The fix.** After a lost outcome, `vm settle` ends a paused copy only while the guest runs elsewhere. Otherwise it refuses, and the administrator adds `--resume` or `--discard`. A destination logs each abort with the move's id, so that they can tell.
To resume by default would corrupt the disks in the other case. A file for each abort at the destination would decide more cases, but nothing could tell when to delete it, and a lost destination would still need the option.
The first version advised `virsh destroy` in place of `--discard`. That took a transient domain's only current XML with it.
**Its cost.** A copy that really is stale needs `--discard`, if its guest runs nowhere.
**The test.** `tests/defects/settle/lost_abort_ends_the_paused_guest.py`, `DomainsTest.AnAdministratorSettlesAMoveThatTheStoreDoesNotKnow`, `DomainsTest.APausedCopyIsResumedOnRequestUnlessItsDestinationHasKeptTheDomain`
