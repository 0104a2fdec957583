# The last copies of a domain's disks expire when its dead host comes back empty
Cause: deleting. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The source kept its `.old` files while the new host was off. That host was repaired with an empty disk, and as soon as it answered, they were deleted.
**What caused it.** Any answer was taken to mean that the domain was well, or had been deleted.
**The fix.** A copy expires if its domain runs, or is shut off and has its files, or has gone from a host that has not rebooted since the move.
**What it cost.** The old copy of a deleted domain stays, with a warning, if its last host has rebooted too, or the move's record has gone.
**The test.** `tests/e2e/test_last_copies.py`
