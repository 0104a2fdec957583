# `store accept` writes the backup's definitions over libvirt's
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A domain got its old disk back for its next boot, and a deleted one was defined again.
**What caused it.** A record without a matching note was taken for a handover.
**The fix.** A host defines only an instance whose arrival it has noted itself.
**The test.** `tests/e2e/test_domain_definitions.py::test_an_accepted_backup_learns_from_libvirt_and_overwrites_nothing`
