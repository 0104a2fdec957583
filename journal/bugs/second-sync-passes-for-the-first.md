# After a failed sync, a second one passes for proof of the data
Cause: disks. State: fixed.

**Found by.** An independent review of the design, from the kernel's documents.
**How it showed.** On ext4 over a loop device that failed a write: the sync failed, the file read right from the cache, a second sync succeeded, and the data was gone after the next mount. A disk's next attempt would have hashed its hint as equal. Firmware variables that read right were not written, and the Settler only synced a TPM's state again.
**What caused it.** Linux reports a failed write once, and counts those pages as clean.
**The fix.** A disk's copy is emptied when a write or a sync fails, and a hint's cache is dropped before it is hashed. A link that could not be synced is taken back. Variables are always written, and each sync of state first makes its pages dirty again. [The options](../failed-syncs.md).
**What it cost.** After such a failure the whole disk crosses again. Each arrival writes its variables once more, 528 KiB. That needs Linux 5.14.
**The test.** `NoLaterAttemptFindsWhatCouldNotBeSynced`, `NoNameStaysThatCouldNotBeSynced`, `StateIsWrittenAgainAtEachSync` and `Variables.AreWrittenEvenIfTheFileSeemsToHaveThem`
