# An acceptance that was interrupted goes by an older mark when it is repeated
Cause: safe. State: fixed.

**Found by.** A review of the code suspected it, and a developer reproduced it.
**How it showed.** `store accept` got as far as the host with the latest mark. When it was repeated for the others, the wait for a host that only that mark knew of ended.
**What caused it.** A dispute by a host that had not been noted as silent was taken for a new loss, whose mark replaced the kept one.
**The fix.** The marks now [say which loss they are of](mark-of-an-earlier-loss-ends-the-wait.md), so that guess is gone.
**The test.** `AcceptedStoreTest.AnAcceptanceThatWasInterruptedKeepsTheLatestMark`
