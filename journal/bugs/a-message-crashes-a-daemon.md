# A hostile host's messages crash other daemons
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** An empty view under the old id killed both neighbours of a leader. Two calls aborted a daemon in another rack. A redirect that the ledger refused made a source use freed memory.
**What caused it.** A view was checked before a wait and used after it. A connection was paced twice, once as a lane. An error skipped the wait for the move's own tasks.
**The fix.** The view is checked where it is used, a lane that is paced stays so, and a move waits for its tasks on every path. The ledger refuses a handover that names a replica in another rack. It costs nothing.
**The test.** `tests/unit/dedup/index_client_test.cc::NameNoServerOnceALeaderHasEmptiedTheViewUnderItsOldId`, `tests/unit/net/connection_test.cc::CanBePacedAfterOneOfTheirLanes`,
and `tests/integration/agent/hostile_redirect_test.cc`
