# A drain outlives `store accept`, and fills a rack that was called safe
Cause: safe. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** r02 was drained after the backup. A drain of r01 was ordered while the store was down, and its client waited. Seconds after `store accept`, that drain had moved a guest into r02. The help and the changelog say that the command cancels every open drain, and docs/store.md has the cordons checked only afterwards.
**What caused it.** A restored store takes new drains before it is accepted, and `is_newly_ordered()` spares them.
**The fix.** That exception is gone.
**The test.** `tests/defects/safe/drain_outlives_store_accept_and_fills_a_safe_rack.py`
