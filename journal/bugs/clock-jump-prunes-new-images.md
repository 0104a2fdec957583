# A corrected clock makes new images old
Cause: deleting. State: fixed.

**How it showed.** `image prune --older-than 2h` deleted images that were seconds old.
**What caused it.** Age went by the wall clock alone.
**The fix.** The coordinator stores a steady clock every 30 s, and the younger of the two ages counts. Time with no control host is left out, and images from before this release age from the upgrade on.
**The test.** `tests/integration/control/record_gc_test.cc::RecordGcTest.AClockThatWasBehindMakesNoImageOld`
