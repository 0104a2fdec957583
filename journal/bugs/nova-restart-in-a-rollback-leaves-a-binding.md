# A restart in the rollback of a failed preparation leaves its binding and attachment
Cause: stalls. State: fixed.

**Found by.** An independent review of the connector to Nova.
**How it showed.** It was only read. The next migration to that host would fail.
**What caused it.** Nova sets `error` before its rollback, and a driver that starts took up only open migrations.
**The fix.** It also takes up a claimed instance's last migration if that has failed.
**The test.** `test_the_repair_of_a_failed_preparation_outlasts_a_restart`
