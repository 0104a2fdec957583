# A restart in a failed preparation's rollback leaves a binding and an attachment
Cause: stalls. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** The port kept a binding at the destination, and the volume a second attachment. Each further attempt to move there failed with "No valid host".
**What caused it.** Nova sets `error` before it rolls back. `Driver.init_host` takes up only unfinished migrations, and the coordinator closes its record once Nova has cleared the task.
**The fix.** A driver that starts also takes up a claimed instance's last migration if that has failed.
**The test.** `tests/defects/nova/restart_in_a_rollback_leaves_the_records.py`, and `test_the_repair_of_a_failed_preparation_outlasts_a_restart`
