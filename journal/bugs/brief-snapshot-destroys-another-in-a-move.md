# A snapshot that comes and goes in a move destroys another
Cause: meanwhile. State: fixed.

**Found by.** An independent review of running guests' disks, before their release.
**How it showed.** An internal snapshot was made and deleted during the first copy. At the destination, the image's table of snapshots was zeros.
**What caused it.** That table was compared from round to round, but never sent again. It had moved away and come back.
**The fix.** Each round lists it, with the tables of each snapshot.
**The test.** `tests/integration/disks/qcow2_map_test.cc`, `tests/e2e/test_unseen_disk_writes.py`
