# A frame that cannot be read for a moment is overwritten by one that overlaps it
Cause: hostile. State: fixed.

**Found by.** An independent review, by reading.
**How it showed.** Only in its unit test. A read failed, and a frame that was offered for a place inside a sound one was written over it. It takes a hostile holder.
**What caused it.** `put_if_vacant()` took any failed read for proof that the frame had gone.
**The fix.** Only a failed check is. After another error, nothing but a frame of the very same extent replaces it, so that a bad sector can still be repaired.
**The test.** `Logs.KeepAFrameThatOnlyCannotBeRead`
