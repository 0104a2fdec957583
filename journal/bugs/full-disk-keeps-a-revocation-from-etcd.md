# With several revocation lists and a full disk, etcd misses a revocation
Cause: hostile. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** While `tls.revoked` had two lists, a control host's disk was full. A certificate that was then revoked could still write to that member. The supervisor logged an error every 10 s.
**What caused it.** etcd reads only one list, so it is given a merged copy, and a new copy needs a free block. Before that fix it saw revocations in the first list even then, and never those in the second.
**The fix.** The merged list is a file in memory, which etcd inherits as a descriptor. `store/revoked.pem` is always a link: to that descriptor while there are several lists, and to the list itself while there is one. So no revocation writes to the disk.
Going back to the first list alone would have admitted again every certificate that the second has revoked.
**Its cost.** That file is overwritten in place, so etcd may refuse a connection that is made in those microseconds. The link changes when a second list is added, which needs an inode and no block; if that fails, the supervisor logs an error and tries again.
**The test.** `tests/defects/hostile/full_disk_keeps_a_revocation_from_etcd.py`
