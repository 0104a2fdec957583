# A hostile host's domain uses other domains' disks on storage that only its new host has
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d3dbad8` first describes it.
**How it showed.** A drained domain read and wrote another's file on its destination's network file system. A restarted one truncated it.
**What caused it.** Every file on a network file system was allowed, on the assumption that the XML's author could open it too.
**The fix.** The author must show that. A host makes `.gangway/HOST` beside its domains' files, and where it cannot write, publishes a digest of each file that they only read. The ledger records who wrote each saved XML.
The domain then gains nothing that its host lacks without Gangway. A list of disks in the ledger would not do, since a stopped domain has no record. Nor would a lock, since a restart cannot ask the lost host for one.
It was tried once on whole machines, with NFS and `root_squash`: a domain in a directory of QEMU's user moved, and the dry run refused one in a directory of root's.
It costs a hidden folder in each such directory, and an entry in `guests.allow` where the server lets nobody make it. A record that an earlier release wrote names no author, and is trusted as before.
**The test.** `tests/e2e/test_hostile_claims.py::test_a_domain_gets_no_file_on_shared_storage_that_its_own_host_lacks`, with a forged table of mounts, and `Access.AllowsPlainFilesOnSharedStorage`
