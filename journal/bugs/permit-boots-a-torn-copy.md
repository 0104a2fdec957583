# The permit to start an arrived domain boots a torn copy of its disks
Cause: disks. State: fixed.

**Found by.** An independent test of [that permit](../check-of-left-disks.md#starting-the-domain-meanwhile), which no release had.
**How it showed.** A destination lost power while the commit waited, and returned with its images' volume as it was in mid-move. `virsh start` worked, and flushed writes were missing.
**What caused it.** The permit lent the disks their names by any mark, also that of a torn copy.
**The fix.** No name is lent, and no permit stands, unless each disk is there and none is torn.
**The test.** `tests/defects/disks/permit_boots_a_torn_copy.py`
