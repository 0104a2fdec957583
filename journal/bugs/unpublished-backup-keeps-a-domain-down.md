# A host refuses its own domain after a backup that it could not publish
Cause: down. State: gone with its feature.

**Found by.** An independent review of the fixes.
**How it showed.** A snapshot and its commit ended while the host was cut off, and the guest was idle. The host lost power, and came back with its disk intact. It refused its own definition, which was right. A commit in the middle of a chain does the same.
**What caused it.** [The check for an old disk](old-disk-boots-past-a-mark.md), which caused this, takes a definition with the store's files for one that lacks the marked change.
**What was tried.** Nothing was built. The definition's stamp could tell the two apart, but it has the inode, which a restore of files changes too. The check is kept, since without it a base image is spoilt.
**The test.** `tests/defects/down/unpublished_backup_keeps_a_domain_down.py`
**How it ended.** Gangway no longer restarts domains.
