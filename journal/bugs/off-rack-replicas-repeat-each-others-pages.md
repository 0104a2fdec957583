# Off-rack replicas of two logs repeat each other's pages
Cause: resends. State: fixed.

**Found by.** Reading, while fixing [the repeat between a replica and a move](off-rack-replica-sends-pages-that-the-rack-has.md).
**How it showed.** Two emulated clones reached a rack of two hosts in two drains, so their images are in two logs. A drain of the host that only holds them sends both replicas to another rack, and their common pages cross twice. The report counts them as `pages_off_rack`. Domains have no images, and are not affected.
**What caused it.** A replica is a copy of a log's encrypted frames, and an image can use only its own log. For the same reason, a replica that has to leave only after its drain's moves have begun can repeat their pages.
**A wrong guess.** We thought that the images would have to be written anew into one log, since a frame must be the same on every holder. It need not: only its contents and its extent must.
**What was weighed.** Sharing pages only among the replicas on one host would have passed the test. It leaves two new holders in one rack, and a replica that leaves late.
**The fix.** The holder offers each frame's pages, and the new holder claims, fetches and pulls them with the code of a move. It compresses them again, and pads the frame to its old size (`agent/images/off_rack_copy.cc`).
So the order of replicas and moves no longer matters, and the code that made moves wait for replicas is gone.
**The cost.** 17 bytes for each page on offer. A patch crosses as a whole page. The new holder has the pages twice until the drain ends.
**The test.** `test_off_rack_replicas_of_two_logs_share_their_pages` in `tests/e2e/test_replicas.py`, `OffRack.ReplicasAndMovesOfOneDrainBringEachPageOnce`, `OffRack.FramesOfPatchesAndOfNamesakesAreMadeAnew`.
