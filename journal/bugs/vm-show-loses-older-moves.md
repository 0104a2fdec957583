# `vm show` loses a guest's moves when another guest moves often
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** After 22 moves of another guest, 4 of a guest's 11 moves were gone, with no word.
**What caused it.** The store kept the last 20 drains of chosen guests, whichever guests those were.
**The fix.** It keeps each guest's last 20, among the last 200. `vm show` says when drains have been removed.
**The test.** `AGuestThatMovesOftenPushesOutOnlyItsOwnHistory` in `tests/integration/control/routes_test.cc`.
