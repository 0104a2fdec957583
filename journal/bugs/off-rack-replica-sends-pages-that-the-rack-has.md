# An off-rack replica sends pages that its new rack already has
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `bdc3d83` first describes it.
**How it showed.** A host that runs a guest, and holds the replica of a clone's image, is drained into another rack. The same pages cross for the move and for the replica. The report counts the latter as `pages_off_rack`.
**What caused it.** A replica is a copy of a log's frames, as they were compressed and encrypted.
**What was weighed.** A frame cannot be put together from pages that the rack has, since it must be the same on every holder. To refuse the copy would leave a small cluster unable to drain a host in one go, and a second drain would send the very same bytes.
**The fix.** The sharing goes the other way. A drain copies its replicas to a rack before its first move there. The new holder hashes their pages into the rack's index, so the moves find them. In the test, the move's 4.2 MB became 19 kB.
A copy that makes no progress for 16 s no longer holds up the moves. A replica still avoids the racks that its drain names with `--to`.
**Later.** That left [two replicas repeating each other's pages](off-rack-replicas-repeat-each-others-pages.md), whose fix has replaced this one.
**The test.** `tests/e2e/test_replicas.py`, `tests/defects/resends/off_rack_replica_follows_the_guests.py`
