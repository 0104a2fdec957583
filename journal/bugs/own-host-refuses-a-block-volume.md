# A transient domain over a block volume is refused by its own host
Cause: down. State: gone with its feature.

**Found by.** An independent review of the last fixes.
**How it showed.** After a loss of power it was restarted nowhere.
**What caused it.** [The refusal](stale-overlay-on-a-block-volume-is-booted.md) applied to every start from the store's definition, and a transient domain has no other.
**The fix.** It does not apply where the host trusts that definition as its own, which is what was allowed before. The cost is that [a stale overlay can be booted there](own-host-boots-a-stale-overlay-on-a-block-volume.md), as before. A transient domain that has come from another host is still restarted nowhere.
**The test.** `tests/defects/down/own_host_refuses_a_block_volume.py`; for what is left, `arrived_domain_over_a_block_volume_stays_down.py` beside it
**How it ended.** Gangway no longer restarts domains.
