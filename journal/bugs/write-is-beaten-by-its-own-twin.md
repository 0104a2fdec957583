# The coordinator takes its own write for somebody else's
Cause: chance. State: fixed.

**Found by.** A review of the tests that fail by chance, which stalled the store under `RollTest`.
**How it showed.** A roll's request failed with "has just changed; try again", though nothing else had changed it. By reading, other changes were made and logged a second time.
**What caused it.** The client sends a transaction again if etcd has not answered in 250 ms. The second copy fails, since the first has succeeded, and may be answered first. The coordinator then decided anew, on records that it had just written.
**The fix.** A write that has failed counts as made if the store has its event, which no other write can have. A roll's write without an event looks for its own record.
**What was not chosen.** Comparing the values of any write. Two changes may write equal values, and the renewal of a key changes none.
**The test.** `RollTest.EndsAndLogsEachStepOnceIfTheStoreGetsWritesTwice`.
