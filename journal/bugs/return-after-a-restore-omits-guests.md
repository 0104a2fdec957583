# A return after a restore omits guests
Cause: answers. State: fixed.

**Found by.** The checks of the fixes for release 0.3.0.
**How it showed.** The backup was taken during a drain. After its restore, the return said "Every guest is on r01" while a guest that had left later ran in r02.
**What caused it.** A backup lacks the moves that came after it, and the return took the moves that it found for all.
**The fix.** Unless the backup has each host as emptied under a cordon that still held, the return moves the guests that it knows, says that others may be missing, and exits with 3. It cannot name them: see [the options](../exit-statuses.md#a-restored-store).
**The test.** `tests/defects/routes/return_after_a_restore_omits_guests.py`, and `RestoredStoreTest.AReturnVouchesOnlyForAHostThatTheBackupHasAsEmptied`
