# A file system that Gangway does not know counts as a host's own disk
Cause: deleting. State: fixed.

**Found by.** An independent review of the design, by reading.
**How it showed.** Not reproduced on such storage. A disk on most FUSE mounts would have been copied, and renamed under any other host that had it. libvirt would have deleted a TPM's state there.
**What caused it.** Only the shared types were listed.
**The fix.** `is_on_own_disk()` lists the local types. A written disk leaves only those, a file arrives only on those, and so it is for a TPM's state at its source.
**What it cost.** A domain with a TPM on a local file system of a rare type no longer moves. The refusal says why.
**The test.** `UnknownFileSystem.IsNoPlaceForADiskOrATpm`
