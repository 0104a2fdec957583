# A dry run during a drain counts the images of moving guests twice
Cause: answers. State: fixed.

**Found by.** A review of the code suspected it, and a developer reproduced it.
**How it showed.** The destinations' vaults had room for the four guests that were moving there, but not for eight. The dry run refused two of them.
**What caused it.** It [gave back their memory](dry-run-counts-a-moving-guest-twice.md) before it placed them again, but not the disk that the drain had reserved.
**The fix.** It gives that back too, at each destination and its mirrors.
**The test.** `AnswersTest.ADryRunDoesNotCountTheDiskOfAMovingGuestTwice`
