# After a drain, an instance with a missing volume cannot be deleted
Cause: stalls. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** The deletion stayed `deleting`, and the guest ran on until nova-compute restarted.
**What caused it.** The repair repeated Cinder's 404 without end, and orders wait for the repair.
**The fix.** A 400 or 404 skips that volume or attachment, and is logged.
**The test.** `test_a_volume_that_has_gone_is_skipped` in `tests/nova/repair_cases.py`.
**What it cost.** Nothing.
