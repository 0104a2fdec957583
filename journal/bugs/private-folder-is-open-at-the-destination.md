# A private folder is open to all at the destination
Cause: disks. State: fixed.

**Found by.** A review of the clients and of local disks.
**How it showed.** `images/acme` had the mode 0700, and `acme/web` and its disk the usual ones. At the destination `acme` had 0755, so any user there could read the disk.
**What caused it.** The source sent the owner and mode of the disk's own directory, and the destination gave those to every directory that it made.
**The fix.** The source sends those of each directory above the disk. A destination that gets too few refuses the file.
**The test.** `Disks.EachNewDirectoryHasTheModeOfItsOwnOriginal`
