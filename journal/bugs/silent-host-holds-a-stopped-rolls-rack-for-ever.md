# A host that was silent as a roll stopped holds its rack after it has returned
Cause: safe. State: fixed.

**Found by.** An independent review suspected it, and a test of the coordinator showed it.
**How it showed.** A command failed while a host was silent. The host returned, and `uncordon` was still refused.
**What caused it.** Only a running roll asked its hosts.
**The fix.** An uncordon, a return and a new roll ask those hosts again. A dry run does not, since it stores nothing.
**The test.** `RollTest.AHostThatWasSilentAsTheRollStoppedIsAskedAgain`
