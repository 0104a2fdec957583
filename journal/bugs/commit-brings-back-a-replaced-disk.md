# A commit brings back a disk that its owner has replaced
Cause: boot. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** Between the resume and the commit, the owner copied a disk with `blockcopy --pivot`, and deleted the old file. The commit wanted that name for the old file, and `vm list` said to move the current disk away.
**What caused it.** A mark that had outlived the disk's own name was taken for the disk.
**The fix.** A mark never gets the name back. If it is the file's last name, it becomes a `.kept` file, with an event. That cost nothing else.
**The test.** `LentDisk.OneThatItsOwnerHasDeletedOrReplacedDoesNotComeBack`
