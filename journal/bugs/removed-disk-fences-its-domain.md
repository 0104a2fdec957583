# A disk that is removed in a move keeps its domain from starting for good
Cause: down. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** A backup ended during the copy, and its overlay was deleted. The move aborted, but was never settled, since that file "is missing".
**What caused it.** The winner required each file of the move's record, in case its file system was not mounted.
**The fix.** It requires only those that the domain still has. That cost nothing.
**The test.** `tests/e2e/test_last_copies.py`
