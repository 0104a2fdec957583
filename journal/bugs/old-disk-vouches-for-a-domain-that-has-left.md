# A host with an old disk boots a second copy of a domain that has left it
Cause: doubled. State: gone with its feature.

**Found by.** An independent review of the fixes.
**How it showed.** Two hosts were cut off, and `virsh migrate` took a domain from one to the other. The first came back with an older system disk while the second was still silent. The domain then ran on both.
**What caused it.** A domain may start on its own host without word from silent hosts, since the guard there would have noted a migration. That note was on the disk that went back.
**What was tried.** Nothing was built. The store has heard nothing since the cut, so a disk from just before the migration looks exactly like that of a host which only lost power. The only sure cure is to wait for every silent host, and then no domain would start after a blackout that has left one host dead. A counter that each check-in writes to the disk would catch most older disks, and has not been tried.
**The test.** `tests/defects/doubled/old_disk_vouches_for_a_domain_that_has_left.py`
**How it ended.** Gangway no longer restarts domains.
