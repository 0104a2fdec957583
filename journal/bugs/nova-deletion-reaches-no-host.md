# A deleted instance runs on if Nova takes its source for dead
Cause: meanwhile. State: fixed.

**Found by.** The campaign of faults on a real cloud.
**How it showed.** The guest ran until Nova's periodic task ended it, up to 30 minutes later.
**What caused it.** Nova then deletes only its records, and tells no host.
**The fix.** The coordinator keeps its record until the guest's host has ended the guest. Its port was [another bug](nova-port-keeps-an-inactive-binding.md).
**The test.** `tests/defects/nova/deletion_reaches_no_host.py`, `NovaDeletionTest`, and `test_only_the_guest_of_a_deleted_instance_is_ended`
