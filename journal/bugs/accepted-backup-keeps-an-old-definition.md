# After `store accept`, the store keeps a domain's old definition
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Every move aborted, and a restart booted the old disk.
**What caused it.** The host compared with what it had last published, and not with the record.
**The fix.** It asks the ledger again after the store has changed, and before each move. That is one more call for each move.
**The test.** `tests/e2e/test_domain_definitions.py::test_an_accepted_backup_learns_from_libvirt_and_overwrites_nothing`
