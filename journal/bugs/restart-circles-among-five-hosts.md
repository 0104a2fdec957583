# A restart circles among five hosts
Cause: down. State: fixed.

**Found by.** An independent check of the promises, with domains. Emulated guests had it too.
**How it showed.** Five hosts of a guest's rack could not start it, and no host of another rack was ever tried.
**What caused it.** The record names the last four hosts that have failed, and the guest's own rack comes first.
**The fix.** The coordinator remembers every host that has failed, until the guest runs. A new coordinator starts again from the record's four.
**The test.** `RecoveryTest.AStartIsTriedOnEveryHostBeforeAnyIsTriedAgain`
