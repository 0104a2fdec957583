# A running guest resumes on a copy that another program has changed
Cause: disks. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** Root wrote six bytes into the hidden copy during the move, which committed.
**What caused it.** The destination hashes each chunk as it lands, and did not watch the file.
**The fix.** It watches the copy with fanotify, and aborts before the handover if another program has written. The next attempt hashes the copy again. Reading it back in the pause would take as long as the disk is large.
A write through a mapping or with asynchronous I/O, and a disk that changes by itself, still go unseen.
**What it cost.** Two system calls for each disk in the pause.
**The test.** `tests/defects/disks/copy_that_is_changed_at_its_destination_is_resumed.py`, and `OwnCopy.*`
