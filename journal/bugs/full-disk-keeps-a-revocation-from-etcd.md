# With several revocation lists and a full disk, etcd misses a revocation
Cause: hostile. State: open.

**Found by.** An independent tester of the fixes.
**How it showed.** While `tls.revoked` had two lists, a control host's disk was full. A certificate that was then revoked could still write to that member. The supervisor logged an error every 10 s.
**What caused it.** etcd reads only one list, so it is given a merged copy, and a new copy needs a free block. Before that fix it saw revocations in the first list even then, and never those in the second.
**What was tried.** Nothing was built. Going back to the first list alone needs no block, but would admit again every certificate that the second has revoked.
**The test.** `tests/defects/hostile/full_disk_keeps_a_revocation_from_etcd.py`
