# A dead `gangwayd` keeps Nova from starting or migrating an instance
Cause: down. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** A start hung, and Nova's own migration failed, after Nova had rolled a move back.
**What caused it.** The driver took the instance for moving until `gangwayd` had ended its claim.
**The fix.** It ends the claim in the background. Until then it knows that the claim's file is spent, unless nova-compute restarts.
**The test.** `tests/defects/nova/dead_gangwayd_blocks_nova.py`
