# A corrected clock makes new images old
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `image prune --older-than 2h` deleted images that were seconds old.
**What caused it.** Age went by the wall clock alone.
**The fix.** The coordinator stores a steady clock every 30 s, and the younger of the two ages counts. Time with no control host is left out, and images from before this release age from the upgrade on.
**The test.** `tests/integration/control/record_gc_test.cc::RecordGcTest.AClockThatWasBehindMakesNoImageOld`
