# A restart of Placement leaves an instance MIGRATING for good
Cause: stalls. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** The migration stayed `accepted`, and Nova refused to abort it.
**What caused it.** The gate asked Placement outside Nova's handling of errors, and the exception dropped the order. Its reads of Nova's database could drop any order.
**The fix.** The gate repeats all its reads.
**The test.** `test_a_migration_outlasts_a_restart_of_placement` and its neighbour in `tests/nova/repair_cases.py`.
**What it cost.** An order waits for as long as the service is down.
