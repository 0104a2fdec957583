# The doctor says "ready" while an accepted backup lacks a host
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes for old orders.
**How it showed.** `doctor` and the dry run exited with 0, and `status` showed nothing. The drain then moved every guest, and ended as not safe.
**What caused it.** Only the drain's verdict knew of [that wait](backup-calls-an-unknown-hosts-rack-safe.md).
**The fix.** All four ask `why_former_hosts_are_awaited()`.
**Its cost.** One more field in the API's `Status`.
**The test.** `tests/defects/answers/doctor_overlooks_a_backups_missing_host.py`
