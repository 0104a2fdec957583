# A returning source destroys a deleted domain whose name has a new record
Cause: deleting. State: fixed.

**Found by.** An independent review of the later fixes to domains.
**How it showed.** As in [the first case](returning-source-destroys-a-deleted-domain.md), but another domain had taken the name, or the guest was suspended and had been taken up anew. It was destroyed.
**What caused it.** A source asked how its last move had ended only if the name had no record at all.
**The fix.** It also asks if the record is of another domain, or is its own new one. A suspended domain then stays unlisted until it is resumed, and the log says so.
**The test.** `tests/defects/arrival/namesake_gets_a_deleted_domain_destroyed.py`
**Later.** `tests/e2e/test_domain_unsettled.py` has replaced `namesake_gets_a_deleted_domain_destroyed.py`.
