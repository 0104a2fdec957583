# The driver's late repair detaches a volume that is in use
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** Cinder had the volume as available, and agreed to delete it.
**What caused it.** The repair looked for a later migration once, and then deleted each attachment that it did not know.
**The fix.** Each step [reads, checks, and changes only what it has read](../nova-gate.md).
**The test.** `tests/defects/nova/late_repair_detaches_a_volume_in_use.py`
