# An aborted move leaves a backing file in the way of its own domain
Cause: answers. State: open.

**Found by.** An independent test of local disks.
**How it showed.** A drain copied a disk that a backup had made a backing file. The backup ended, and the attempt aborted. That destination then refused the domain: "already has a file at …; move that away". A definition that is made there by hand would boot the old file.
**What caused it.** A read-only file gets its name as it arrives, so that it crosses once for all its users.
**Why it stays.** No fix was built. Taking it back at an abort races with other arrivals that have compared it, and with overlays that no domain names. It is [the same question](own-backing-file-blocks-a-return.md) as for a return.
**The test.** `tests/defects/answers/aborted_move_leaves_a_backing_file_in_the_way.py`
