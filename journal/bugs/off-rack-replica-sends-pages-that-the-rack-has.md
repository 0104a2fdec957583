# An off-rack replica sends pages that its new rack already has
Cause: resends. State: partly fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `bdc3d83` first describes it.
**How it showed.** A host that runs a guest, and holds the replica of a clone's image, is drained into another rack. The same pages cross for the move and for the replica. The report counts the latter as `pages_off_rack`.
**What caused it.** A replica is a copy of a log's frames, as they were compressed and encrypted.
**The fix.** The replica avoids the racks that its drain names with `--to`, if another has a host for it. It costs nothing.
**What is left.** With no such rack, or no `--to`, the pages still cross twice. Nothing was built for that. A frame cannot be put together from pages that the rack has, since it must be the same on every holder. The image would have to be written anew in the other rack, under another key, and the ledger has one image for each guest.
To send nothing would leave the image with one replica, or the host unable to be drained.
**The test.** `tests/defects/resends/off_rack_replica_follows_the_guests.py`. `off_rack_replica_sends_pages_that_the_rack_has.py`, beside it, shows what is left.
