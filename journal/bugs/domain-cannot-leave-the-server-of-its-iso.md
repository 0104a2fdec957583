# A domain cannot leave the host that serves its installation image
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `680cf65` first describes it.
**How it showed.** The image was a local file for the domain's host, and on NFS for the others. The dry run passed, and each destination then refused the domain "unless its own host can write to that directory".
**What caused it.** A host gave its [proof of reach](domain-uses-storage-that-its-host-lacks.md) only for what it had mounted from elsewhere.
**The fix.** It also publishes the digest of each local file that the domain only reads. A mere copy of a file that others have on NFS proves nothing, so that still needs an entry in `guests.allow`.
**The test.** `tests/e2e/test_hostile_claims.py::test_an_honest_domain_keeps_its_files_on_shared_storage`
