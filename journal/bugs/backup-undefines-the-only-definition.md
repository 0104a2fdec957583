# After a backup is accepted, the documented steps undefine a domain's only definition
Cause: deleting. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** An unmanaged domain was shut down, and its line was removed from `epochs`. Its host undefined it, as one that had left. Only the kept copy remained.
**What caused it.** Without that line the host took the old record, which named another owner, for a newer one.
**The fix.** A domain's note has the epoch too. A record that is no later ends no running domain and removes no definition; the domain only loses its autostart.
**The test.** `tests/defects/deleting/backup_undefines_the_only_definition.py`
**Later.** `tests/e2e/test_domain_unsettled.py` has replaced `backup_undefines_the_only_definition.py`.
