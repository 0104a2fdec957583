# The count of resends is too low after a source and its receiver fail
Cause: resends. State: partly fixed.

**Found by.** An independent review of the data path.
**How it showed.** Both daemons were killed at a random moment of a move at 20 Mbps. The count lacked one frame of 32 pages in 4 runs of 4, and said "at least".
**What caused it.** The receiver held each record back for 100 ms, to send its mirror many at once. The source's record is only in its memory.
**The fix.** A record goes at once, unless another has gone in the last 10 ms. A host sends at most about 100 more small frames a second. The count was then exact in 3 runs of 4.
**The other way.** To acknowledge a pull only once the mirror has its record does not help. The page has crossed by then, and the source that would know of it is the second failure. Each offer would also wait for a mirror.
**What is left.** Daemons that die just as a frame arrives still lose its record: that happened in 3 runs of 3 that aimed at that moment. A record made before the pull would count pages that never crossed. The report says "at least".
**The test.** `PageCacheTest.TheRecordOfACrossingWaitsOnlyIfAnotherHasJustGone`
