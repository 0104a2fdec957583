# A domain with about 25 disk files is never taken up
Cause: down. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** Four disks had six external snapshots each. The domain was in no list, could not be drained, and would not have been restarted.
**What caused it.** The ledger took 8 KiB of a definition, which names each file up to three times.
**The fix.** It takes 24 KiB, so a hostile host can fill 40% more of the store. A domain that has still more files is listed without them, with an obstacle that says why it stays on its host.
**The test.** `tests/defects/down/domain_with_many_files_is_never_listed.py`
