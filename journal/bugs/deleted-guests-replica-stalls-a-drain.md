# A drain gives up over the replica of a guest that is being deleted
Cause: stalls. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `08b308c` first describes it.
**How it showed.** A guest on an unreachable host was deleted. A drain of its mirror waited 2 minutes for a copy that nobody had ordered.
**What caused it.** The image of such a guest was neither repaired nor dropped until its host had confirmed the deletion.
**The fix.** The coordinator drops the image as soon as the deletion has begun, which cannot be undone anyway.
**The test.** `tests/integration/control/stalls_test.cc::TheReplicaOfAGuestThatIsBeingDeletedHoldsUpNoDrain`
