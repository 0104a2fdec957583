# A cancelled drain waits without saying why, and its cap cannot be raised
Cause: cap. State: fixed.

**Found by.** An independent review.
**How it showed.** An independent review cancelled a drain whose pages were still on their way. It gave no reason for staying open, and refused `drains set-cap`. That may last 11 minutes, in which no new drain can begin there, and a restore has the same low cap.

**What caused it.** Only the code that closes a drain knew of that wait. The API still took a cancelled drain for one that ends within seconds.

**The fix.** `waiting_for` names the guest whose pages are awaited, and a cancelled drain takes a new cap until it has ended.

**The test.** `tests/integration/control/drain_test.cc::ACancelledDrainStaysOpenWhileItsPagesAreOnTheirWay`
