# After `store accept`, Nova is told that a guest which has moved has stayed
Cause: doubled. State: fixed.

**Found by.** Reading the code.
**How it showed.** The destination was told to undo its preparation, and an evacuation was allowed.
**What caused it.** The coordinator, the source and the driver each took a missing verdict for a move that never began.
**The fix.** The destination is asked whether it has the guest. That also covers a migration that Nova has written off.
**The test.** `tests/defects/nova/evacuation_after_a_lost_store.py`, `NovaTest.AMoveThatTheStoreHasLost*`, and `NovaClaimsTest.HasNoOutcome*`
