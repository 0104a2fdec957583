# In a fleet of domains, a backup calls a rack safe before hosts can dispute it
Cause: safe. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** `drains report` said "safe" of a rack in which a domain ran, 5.6 s after a restore.
**What caused it.** Only a store with guests' records was put on probation, and domains have none.
**The fix.** A host with libvirt counts as guests, here as for the marks.
**The test.** `tests/integration/control/restored_store_test.cc`, `tests/defects/store/backup_calls_a_rack_safe_before_hosts_can_dispute_it.py`
