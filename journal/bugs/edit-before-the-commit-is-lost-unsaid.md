# An edit at a destination that is then lost goes without a word
Cause: meanwhile. State: fixed.

**Found by.** A review of the simulator's excuses.
**How it showed.** The returned domain lacked a disk that had been attached before the commit.
**What caused it.** Only the lost host knows of that edit.
**The fix.** The return says of what time the definition is, and that it may have been changed. A destination that is back before the disks are named keeps its definition, and can be given the domain. Later it sets a copy aside, and says that this differs. No fix can bring the edit from a host that is off.
**The test.** `tests/defects/settle/edit_before_the_commit_is_lost.py`
