# A cold migration starts a second copy of an instance
Cause: doubled. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** With the source's daemon dead after a handover, a reset and a migration booted it on a third host.
**What caused it.** Only evacuations and hard reboots asked whether a copy might run.
**The fix.** A cold migration, a resize and a rescue ask too.
**The test.** `tests/defects/nova/cold_migration_starts_a_second_copy.py`
