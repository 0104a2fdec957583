# A disk of the next boot that its own host serves is left behind
Cause: boot. State: open.

**Found by.** An independent review of what follows a domain.
**How it showed.** A running domain had a writable NBD disk on 127.0.0.1, only for its next boot. The drain exited with 0, and the domain then booted from the disk that its destination serves.
**What caused it.** `read_definition()` looks for obstacles in the live XML alone, and `belongings_of()` skips disks on the network. By reading, the same holds for a passed-through directory and an NVDIMM, where the destination allows them.
**The test.** `tests/defects/belongings/next_boots_disk_is_served_by_its_own_host.py`
