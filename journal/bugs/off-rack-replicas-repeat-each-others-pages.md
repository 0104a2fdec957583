# Off-rack replicas of two logs repeat each other's pages
Cause: resends. State: open.

**Found by.** Reading, while fixing [the repeat between a replica and a move](off-rack-replica-sends-pages-that-the-rack-has.md).
**How it showed.** Two emulated clones reached a rack of two hosts in two drains, so their images are in two logs. A drain of the host that only holds them sends both replicas to another rack, and their common pages cross twice. The report counts them as `pages_off_rack`. Domains have no images, and are not affected.
**What caused it.** A replica is a copy of a log's encrypted frames, and an image can use only its own log. For the same reason, a replica that has to leave only after its drain's moves have begun can repeat their pages.
**What a fix needs.** The images would be written anew in the other rack, into one log. The ledger has one image for each guest, with one log for all its holders, so the holder that stays would have to write that log too.
**The test.** `test_off_rack_replicas_of_two_logs_share_their_pages` in `tests/e2e/test_replicas.py`, which is expected to fail.
