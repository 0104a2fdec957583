# A disk of the next boot that its own host serves is left behind
Cause: boot. State: fixed.

**Found by.** An independent review of what follows a domain.
**How it showed.** A running domain had a writable NBD disk on 127.0.0.1, only for its next boot. The drain exited with 0, and the domain then booted from the disk that its destination serves.
**What caused it.** `read_definition()` looks for obstacles in the live XML alone, and `belongings_of()` skips disks on the network. By reading, the same holds for a passed-through directory and an NVDIMM, where the destination allows them.
**The fix.** The obstacles that concern the guest's data are looked for in both XMLs, and so is an image whose header Gangway cannot follow. `next_boots_data_on_its_host_stays_behind.py` has the other kinds. Names of servers are no longer looked up inside `read_definition()`, which a move calls while it holds the domain's job.
**The test.** `tests/defects/belongings/next_boots_disk_is_served_by_its_own_host.py`
