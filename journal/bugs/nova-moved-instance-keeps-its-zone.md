# A moved instance keeps its old availability zone
Cause: answers. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** Nova listed it in the zone that it had left.
**What caused it.** The conductor sends the new zone as an unsaved field, and the driver reads the instance anew.
**The fix.** The repair looks up the new host's zone, so this also holds if the source is lost.
**The test.** `test_a_moved_instance_is_in_its_new_hosts_zone` in `tests/nova/repair_cases.py`.
**What it cost.** One more read for each move. In a cell that may not read the API's database the zone stays as it was, with a warning in the log.
