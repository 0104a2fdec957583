# A neighbour that leaves keeps a domain with local disks on its host
Cause: stalls. State: fixed.

**Found by.** A benchmark of `local-disks`.
**How it showed.** The drain refused domains with "its host cannot tell what it needs: Domain not found".
**What caused it.** A host asks of each other domain whether it uses the disk too. One that had left since it was listed made that fail, and the failure counted as an obstacle.
**The fix.** A domain that has gone uses no disk.
**The test.** `tests/e2e/test_running_disks.py`
