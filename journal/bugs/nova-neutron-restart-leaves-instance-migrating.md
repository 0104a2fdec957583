# A restart of Neutron leaves an instance in MIGRATING
Cause: stalls. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** The drain gave up.
**What caused it.** The repair after a failed preparation was tried once, and the coordinator took `error` for agreement.
**The fix.** It is repeated, and the coordinator waits for the task to end.
**The test.** `tests/defects/nova/neutron_restart_leaves_instance_migrating.py`
