# A plan counts no bytes for disks that are not staged
Cause: answers. State: fixed.

**Found by.** An independent test of the clients and of local disks.
**How it showed.** A staging found no room for a disk, or the disk was attached later. The drain then accepted a deadline of 15 s, and took over 30.
**What caused it.** A plan left out all files of a guest whose pages had a staged destination.
**The fix.** The survey asks that host for each file, with the need `staged`. A list in the staging's record would have missed copies that were erased since.
**What it cost.** One more question to each such host. The files of a guest whose first pass has not ended count in full.
**The test.** `test_a_staged_disk_gives_way_on_a_full_disk_and_a_plan_counts_what_is_not_staged` in `tests/e2e/test_staged_disks.py`
