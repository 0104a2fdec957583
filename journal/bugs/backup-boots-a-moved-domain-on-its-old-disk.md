# After a blackout and a restore, a domain that had moved is booted on its old disk
Cause: boot. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** A domain was migrated and given another disk after the backup. Its former host booted it from the backup's definition, although its real host was up and had the current one.
**What caused it.** Other hosts' definitions were heeded only for a domain that the store had no record of.
**The fix.** They are also heeded for a record whose host's boot has not been heard from since the acceptance. The domain waits, and says which host has the other definition. Start it there with `virsh`.
**The test.** `tests/defects/boot/backup_boots_a_moved_domain_on_its_old_disk.py`
**Later.** `tests/e2e/test_domain_unsettled.py` has replaced `backup_boots_a_moved_domain_on_its_old_disk.py`.
