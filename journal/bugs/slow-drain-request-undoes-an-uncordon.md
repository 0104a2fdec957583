# A drain whose client has gone starts late, and undoes an uncordon
Cause: answers. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** `drain --deadline` was interrupted while it planned. The administrator saw no drain, and uncordoned the rack. The drain then began.
**What caused it.** A request's age was checked only as it arrived.
**The fix.** A drain does not start if anything was uncordoned or cancelled while its request waited. The answer is 503, so a client that is still there sends it again.
**The test.** `tests/integration/control/answers_test.cc`, `ADrainThatWasSlowToStartDoesNotUndoACancellation`
