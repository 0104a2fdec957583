# A frame that has gone can hide a sound one from the check against overwriting
Cause: hostile. State: fixed.

**Found by.** An independent review, by reading [the fix for a listing that hangs](restore-hangs-on-a-hung-disk.md).
**How it showed.** Only in its unit test. A frame that was offered for a place inside a sound frame was written over it. An honest host offers no frames that overlap, so it takes a hostile holder.
**What caused it.** The check looked only at the nearest earlier extent, as if none overlapped. But one that is out of date can lie within a longer frame, as when a listing that was given up reports late.
**The fix.** It looks at each extent that is near enough to reach the place. One that is out of date then costs a read, and nothing else.
**Its cost.** A few more comparisons for each frame of a replica.
**The test.** `Logs.KeepAFrameThatLiesOverOneThatHasGone`
