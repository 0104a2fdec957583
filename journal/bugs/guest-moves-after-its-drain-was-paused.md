# A guest moves after its drain was paused
Cause: answers. State: fixed.

**Found by.** An independent record of clients' requests under faults, once. A second record repeated it in 4 runs of 4.
**How it showed.** `drains pause` exited with 0. A guest whose move was open was stopped and handed over a second later.
**What caused it.** Only the coordinator aborted a paused drain's moves, after it had answered. For 8 s after its daemon has restarted it aborts no domain's move, since the store is on probation.
**The fix.** The handover reads its drain's record in its own transaction, and becomes an abort if that is paused or cancelled. A cordon works in the same way.
**Its cost.** One more key in the handover's transaction, and a second round trip if the drain's record changes just then.
**The test.** `ServiceTest.AHandoverBecomesAnAbortOnceItsDrainIsPausedOrCancelled`.
