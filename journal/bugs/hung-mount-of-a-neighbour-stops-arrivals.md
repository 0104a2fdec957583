# A host takes no domain while one of its own has a file on a hung mount
Cause: stalls. State: fixed.

**Found by.** The independent reviews of `3253054`: their script for whole machines with NFS still showed it, when it was first run after the fixes.
**How it showed.** One domain of the destination had a CD on an NFS server that hung. A domain with nothing on that server was refused, and the reason named healthy storage.
**What caused it.** A destination looks up the files of all its domains, so that no arrival can take one of them. That check was added after [the first fix](one-hung-mount-stops-every-drain.md).
**The fix.** It waits 3 s for a network mount on another device than the file in question, and then passes it over until it answers. A link on such a hung mount to that very file is then missed. A link from elsewhere into a hung mount still stops the check.
**The test.** `tests/e2e/test_domain_disks.py::test_storage_that_hangs_keeps_only_its_own_domains`
