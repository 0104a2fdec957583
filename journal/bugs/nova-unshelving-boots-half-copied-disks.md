# An unshelving boots the half-copied disks of a failed migration
Cause: boot. State: fixed.

**Found by.** A review of the fix for late rollbacks, by reading. It was a known issue.
**How it showed.** Nova's own migration failed while its destination's `gangwayd` was down, so its disks stayed there. On a cloud, a cold migration then went into that folder. By Nova's source, an unshelving boots those disks, and then deletes the shelved image.
**What caused it.** Nova keeps each disk that it finds in the folder. Only an evacuation and a live migration looked at the note of that folder.
**The fix.** The claim of an unshelving or a cold migration removes those disks, or refuses the instance. It also refuses a folder that still has disks from a move of Gangway's, as a source has whose `gangwayd` died before it renamed them.
**The test.** The last three tests of `tests/nova/leftover_cases.py`; `tests/defects/nova/unshelving_boots_half_copied_disks.py` on a cloud.
**What it cost.** That host refuses the instance until its `gangwayd` is back.
