# A fast writer is refused without ever being slowed
Cause: paused. State: fixed.

**Found by.** An independent stress test of `b2a3326a`.
**How it showed.** A guest that changed one word in each page of 128 MiB was stopped in vain three times and refused, with `throttled` at 0 and two cores idle.
**What caused it.** Its pauses waited for QEMU's stream. And a late pause never led to a throttle, in that move or the next.
**The fix.** [The stream is gone](../no-stream.md), and [a late pause leads to a throttle](../late-pauses.md).
**The test.** `CancelSwitchover.GuestWhoseReadsLandInItsPauseIsThrottledAndQuietedForItsNextOne`, and `PrecopyPolicy.ThrottlesHarderAfterEachPauseThatTheGuestsWritesMadeLate`
