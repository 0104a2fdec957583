# A destination names the disks of a transient domain that was never handed over
Cause: disks. State: fixed.

**Found by.** An independent test of [an earlier fix](transient-domain-with-local-disks-cannot-be-settled.md), which no release had.
**How it showed.** A move was aborted just before its handover, and its source was off. `virsh create` at the destination, with XML that had no UUID, booted the copy. The source then returned with its own disks.
**What caused it.** The destination lent the names whenever it awaited the keeper with a whole copy.
**The fix.** It does so only if it has given the domain back after the handover, and so still owns the disks. Otherwise it takes the names back.
**The test.** `tests/defects/disks/transient_copy_boots_beside_its_owner.py`
