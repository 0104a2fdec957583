# A running guest resumes on a copy that another program has changed
Cause: disks. State: open.

**Found by.** An independent test of local disks.
**How it showed.** Root wrote six bytes into the hidden copy during the move, which committed.
**What caused it.** The destination hashes each chunk as it lands, and does not watch the file.
**Why it stays.** No fix was built yet.
**The test.** `tests/defects/disks/copy_that_is_changed_at_its_destination_is_resumed.py`
