# A move never commits if its only image is on a disk that stays dead
Cause: vault. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** In one of 2,500 seeds of the simulator, a destination's disk hung for good in the pause, and its mirror lost power. The drain gave up after 2 minutes.
**What caused it.** A frame that only that disk had was unreadable, but not known to be lost. So the repair waited for ever, and the source kept its paused instance.
**The fix.** Once every other holder has said that it lacks the frame, the destination waits 30 s, and then gives the image up. The guest runs on at its destination, with its previous image.
**The test.** `gangway-sim --dead-disk`, whose 20 seeds all fail without that limit
