# Nobody repairs the records of a preparation that was aborted, or that failed just before a restart
Cause: meanwhile. State: fixed.

**Found by.** An independent review on a real cloud, by reading. The abort was found with the fix for orders that wait.
**How it showed.** Only in tests of the driver. A volume kept the destination's path, or a port its binding there.
**What caused it.** Nova's rollback only logs most failures. After an abort it returns as if all were well, and the driver repaired only after an exception. A restarted driver looked only for the status `error`, which that rollback turns into `failed`.
**The fix.** The source repairs after an abort too. A restarted one repairs the last migration of each claimed instance, however that has failed.
**The test.** `test_no_order_gets_the_destinations_path_while_cinder_is_down[aborted]` in `tests/nova/outage_cases.py`, and `test_the_repair_of_a_failed_preparation_outlasts_a_restart` in `driver_cases.py`.
**What it cost.** Nothing.
