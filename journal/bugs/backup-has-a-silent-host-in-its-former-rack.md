# A backup has a silent host in its former rack, and its present rack is called safe
Cause: safe. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** A host was put into another rack after the backup, under the same name. Its daemon was down when the store was restored and accepted. A drain of its present rack said "Safe to switch off" while that host ran a domain.
**What caused it.** `Ledger::hosts_digest()` covers the names of the hosts, but not their racks. So the marks show no difference, and nothing waits for that host.
**The test.** `tests/defects/safe/backup_has_a_silent_host_in_its_former_rack.py`
