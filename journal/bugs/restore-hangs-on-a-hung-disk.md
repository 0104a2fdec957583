# A restore waits for ever on a disk that hangs
Cause: vault. State: partly fixed.

**Found by.** The simulator, in seed 8032560.
**How it showed.** A host's disk hung for good, and an emulated guest's process died there. The guest stayed `restoring`, although another host had its image.
**What caused it.** The restore fetched a frame from that host, and tried to store it. For that it listed the log, and a listing has no limit of time.
**The fix.** Nothing is listed for that on a disk that is known to hang. The restore goes on without storing its frames. By reading, a disk that begins to hang during the listing still holds the restore up. That has no test.
**The test.** That seed, in `Simulator.RestoreOnAHungDisk`. A later change can give the seed another story.
