# A destination that returns takes the port of an instance that has been evacuated
Cause: down. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** The guest ran on another host, and no longer answered. If a later drain was moving it, Nova had it in `ERROR` on the returned host.
**What caused it.** `post_live_migration_at_destination` waited in the dead host's queue, and the gate let it pass unchecked.
**The fix.** One function decides whether a step may still act: see [nova-late-steps.md](../nova-late-steps.md).
**The test.** `tests/nova/step_cases.py`, and `tests/nova/late_messages.py` on a cloud.
**What it cost.** Three more reads of Nova's database for each step.
