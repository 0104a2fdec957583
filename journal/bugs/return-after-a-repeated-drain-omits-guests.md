# A return exits with 0 if the restored backup lacks its cordon
Cause: answers. State: fixed.

**Found by.** The checks of [an earlier fix](return-after-a-restore-omits-guests.md). It was a known issue.
**How it showed.** A rack was drained after the backup. After the restore the drain was repeated, and found nothing to move. The return then said that every guest was back.
**What caused it.** A cordon that began after the acceptance counted as a new one, although it may continue one that the store has lost.
**The fix.** Each host's first cordon since the acceptance is in doubt, so its return exits with 3: see [the options](../exit-statuses.md#a-restored-store). A place's record keeps the end of its last cordon but one, so that a repeated return gives the same answer.
**What it cost.** After a restore, each place's first return exits with 3, also if nothing was lost. A roll with `--return` stops at a rack that it finds empty then.
**The test.** `RestoredStoreTest.AReturnDoesNotVouchForTheFirstCordonAfterABackupThatHasNone`, and `RollTest.AfterARestoreItsReturnVouchesOnlyForRacksThatItFoundInService`
