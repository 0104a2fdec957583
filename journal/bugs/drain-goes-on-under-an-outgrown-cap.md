# A drain goes on under a cap that the store has outgrown
Cause: cap. State: fixed.

**Found by.** An independent review of the design.
**How it showed.** By reading; it was a limit of `docs/cap.md`.
**What caused it.** The reserve stopped growing where the drain would never have ended.
**The fix.** The coordinator pauses such a drain or staging, and an event names the cap that would do.
**The test.** `StallsTest.ADrainIsPausedOnceTheStoreHasOutgrownItsCap`
