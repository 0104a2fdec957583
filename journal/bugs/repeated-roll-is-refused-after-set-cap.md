# A repeated roll is refused after `drains set-cap`, and then loses its cap
Cause: answers. State: fixed.

**Found by.** A review.
**How it showed.** An administrator changed the cap of a roll's open drain, and repeated the roll with its first `--cap`. The refusal advised leaving that option out, which gave all later racks the default cap.
**What caused it.** The repeat's limits were compared with the open drain's, even if they were the roll's own. And a repeat replaced the whole request.
**The fix.** Only the limits that a repeat changes are compared. One without a cap keeps that of the roll.
**The test.** `RollTest.ARepeatKeepsItsOwnCapAndThatWhichItsOpenDrainWasGiven`
