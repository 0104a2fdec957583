# An aborted move leaves a backing file in the way of its own domain
Cause: answers. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** A drain copied a disk that a backup had made a backing file. The backup ended, and the attempt aborted. That destination then refused the domain: "already has a file at …; move that away". A definition that is made there by hand would boot the old file.
**What caused it.** A read-only file gets its name as it arrives, so that it crosses once for all its users.
**What was rejected.** Taking the file back at each abort. That races with other arrivals that have compared it, and takes real templates from overlays that no domain names.
**The fix.** A destination [notes on the file](../left-backing-files.md) for which domain it has placed it. If that domain brings a disk to that path, and nothing else uses the file, it becomes an old copy.
The first fix kept that in memory, and only for the open drain. So the file was still in the way in a later drain, and after a restart.
**What stays.** A base that was placed for a domain of Nova's gets no note, since Nova may use any base that it finds.
**The test.** `tests/e2e/test_merged_backing_files.py`
