# Aborted moves run on, and their drain gives up with no fault left
Cause: stalls. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `08b308c` first describes it.
**How it showed.** A coordinator lost the racks, aborted eight moves of one host, and was replaced. Those moves kept all of their source's places, so no new one began.
**What caused it.** An end heard of an abort only from the coordinator, which told it once, and only if it could reach it. A refused fetch was repeated for ever.
**The fix.** Each end confirms its open move with the ledger every 5 to 7 s, and a refused fetch ends the move. That costs two calls to the ledger for each open move in that time. A guest whose order has not been started is now described so.
**The test.** `tests/integration/agent/cancelled_move_test.cc::EndsEvenIfNobodyTellsItsHosts`
