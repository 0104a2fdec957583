# `vm move` says that a guest which it has moved "was not moved"
Cause: answers. State: fixed.

**Found by.** A run on a real cloud.
**How it showed.** Four of eight guests were stopped by their owners after their moves, before the drain ended. It said "Moved 8 of 8", called those four not moved, and exited with 3.
**What caused it.** The list of guests that had gone was made at the end, from where each guest was then.
**The fix.** Such a guest is named as moved, with its destination: see [exit statuses](../exit-statuses.md).
**The test.** `SightingsTest.ALaterAnswerLooksAgainAndTheListKeepsWhatWasTrue`
