# A domain is not restarted once the host that it has left is retired
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `680cf65` first describes it.
**How it showed.** By reading, and then in the record: after a drain it still named the old host as the author of the domain's XML. Once that host's `.gangway/HOST` is removed, as docs/security.md advises, no host may restart or define the domain.
**What caused it.** A new host publishes a domain only if it describes it differently, and with disks on shared storage it does not. This came with the [proof of reach](domain-uses-storage-that-its-host-lacks.md).
**The fix.** A description that rests on a host's mark differs from every other host's. It costs one write to the store after each move of such a domain.
**The test.** `tests/e2e/test_hostile_claims.py::test_an_honest_domain_keeps_its_files_on_shared_storage`
