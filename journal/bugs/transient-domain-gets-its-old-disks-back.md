# A transient domain gets its old disks back unasked
Cause: boot. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The guest ran and wrote at its destination, which rebooted with a file system missing, and gave it back. The source gave its stale disks their names.
**What caused it.** The question about old disks was asked only for a domain with a definition.
**The fix.** It is asked for every domain with local disks. Such a domain now waits for `vm settle`, like any other.
**The test.** `tests/e2e/test_last_copies.py`
