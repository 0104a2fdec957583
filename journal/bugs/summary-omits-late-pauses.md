# A drain's summary does not say that pauses passed the limit
Cause: answers. State: fixed.

**Found by.** An independent reviewer.
**How it showed.** Only the JSON and the metrics had that count.
**What caused it.** The text had no line for it, and showed no pauses at all unless a move had committed.
**The fix.** It shows both.
**The test.** `tests/unit/cli/drain_text_test.cc`.
