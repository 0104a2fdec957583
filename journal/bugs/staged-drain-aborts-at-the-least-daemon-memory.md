# A staged drain aborts at the least `daemon_memory`
Cause: stalls. State: partly fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** With no fault, daemons passed their limit, and the move aborted twice.
**What caused it.** The least value covers a drain's tables, but not a staging's indexes beside them.
**The fix.** Stagings get only [the memory that a drain does not need](../staged-owners.md). A pass stops there, and names `daemon_memory`.
**The test.** `tests/defects/bounds/staged_drain_aborts_at_the_least_daemon_memory.py`, and `StagingWithLittleRoom.StopsOnceItsMemoryHoldsOnlyCurrentPages`
**What is left.** With the fix, one run beside 15 other labs still had two aborts before its guest moved. Its daemons were over their limit.
