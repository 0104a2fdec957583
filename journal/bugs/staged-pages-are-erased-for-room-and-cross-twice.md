# Staged pages are erased for room, and cross twice
Cause: resends. State: fixed.

**Found by.** A developer, in the first fix for [repeated stagings](repeated-staging-outgrows-daemon-memory.md).
**How it showed.** A guest got an earlier round's pages back, and all 300 crossed again with no failure.
**What caused it.** A host that was short of disk or memory erased the pages that no guest had just then. So did the isolation of any guest.
**The fix.** A pass that has no room stops, and says so. Each guest's list [keeps its earlier versions](../staged-owners.md).
**The test.** `Staging.StopsAtItsShareOfMemoryAndKeepsWhatItHas` and `Staging.ErasesThePagesThatOnlyAWithdrawnGuestHas`
