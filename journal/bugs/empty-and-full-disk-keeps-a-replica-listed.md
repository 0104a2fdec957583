# A host whose disk is both empty and full stays listed as a holder of an image
Cause: vault. State: fixed.

**Found by.** The simulator, in seed 10031578.
**How it showed.** Every machine lost power. One came back with an empty vault, on a disk that took no more writes, and restored a guest from the other replica. Three minutes later the record still named it as a holder, so the image had one replica and was counted as having two. The guest ran, and nothing was lost.
**What caused it.** A replica that can be read whole is kept even if its sync fails, since a full or read-only disk may well have it. But the restore had left the image's frames in the log's queue, which reads see too. So the repair found every frame "here", although the disk had taken none. The queue accepts frames until its first write fails, so that took a small image, or a disk that filled near the end of one.
**The fix.** Such a replica is kept only if none of its frames is queued, or still awaits a sync (`Log::has_unsynced`). Otherwise the host says that it has lost it, and another is asked to make one.
**Its cost.** None.
**The test.** `Images.AreNotAllHereWhileTheDiskRefusesTheirFrames`, and the scripted case `Simulator.RestoreOnAnEmptyAndFullDisk`.
