# An off-rack replica sends pages that its new rack already has
Cause: resends. State: open.

**How it showed.** A host that runs a guest, and holds the replica of a clone's image, is drained into another rack. The same pages cross for the move and for the replica. The report counts the latter as `pages_off_rack`.
**What caused it.** A replica is a copy of a log's frames, as they were compressed and encrypted.
**What was tried.** Nothing was built. A frame cannot be put together from pages that the rack has, since it must be the same on every holder. The image would have to be written anew in the other rack, under another key, and the ledger has one image for each guest.
**The test.** `tests/defects/resends/off_rack_replica_sends_pages_that_the_rack_has.py`
