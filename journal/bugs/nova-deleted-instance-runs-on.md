# An instance runs on after a deferred deletion
Cause: meanwhile. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** Nova had it as SOFT_DELETED, and it answered at its destination.
**What caused it.** Only `destroy` and `reboot` waited for a move.
**The fix.** Every order passes [one gate](../nova-gate.md), and follows the guest.
**The test.** `tests/defects/nova/deleted_instance_runs_on.py`
