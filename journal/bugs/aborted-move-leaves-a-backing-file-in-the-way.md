# An aborted move leaves a backing file in the way of its own domain
Cause: answers. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** A drain copied a disk that a backup had made a backing file. The backup ended, and the attempt aborted. That destination then refused the domain: "already has a file at …; move that away". A definition that is made there by hand would boot the old file.
**What caused it.** A read-only file gets its name as it arrives, so that it crosses once for all its users.
**What was rejected.** Taking the file back at each abort. That races with other arrivals that have compared it, and takes real templates from overlays that no domain names.
**The fix.** A destination remembers which read-only files an open drain has placed for one domain alone. If that domain then brings a disk to such a path, the copy becomes its hint: unless it has changed, has a second name, or any domain there may use it.
**What stays.** The file is still in the way in a later drain, after a restart of that daemon, and for a domain of Nova's. By then it may be a template, which is [the same question](own-backing-file-blocks-a-return.md) as for a return.
**The test.** `tests/e2e/test_merged_backing_files.py`
