# A restore waits for ever on a disk that hangs
Cause: vault. State: fixed.

**Found by.** The simulator, in seed 8032560.
**How it showed.** A host's disk hung for good, and an emulated guest's process died there. The guest stayed `restoring`, although another host had its image.
**What caused it.** The restore fetched a frame from that host, and tried to store it. For that it listed the log, and a listing has no limit of time.
**The first fix** listed nothing on a disk that was known to hang. One that began to hang during the listing still held the restore up, and nothing noticed that hang.
**The fix.** A listing's reads go through `Disk`, as all others do, in steps of 100 ms, so that a long listing is not taken for a hang. Whoever wants to store a frame stops waiting once the disk hangs, and the restore goes on without storing.
The listing that a restarted daemon makes for a drain's index still outwaits the disk, in the background: to give up would have pages cross twice.
**Its cost.** One more turn of the loop for each 100 ms of a segment's search.
**The test.** `Logs.StoreNoFrameIfTheDiskBeginsToHangInAListing`, `Logs.AreSearchedInShortSteps`, and the scripted case `Simulator.RestoreOnAHungDisk`.
