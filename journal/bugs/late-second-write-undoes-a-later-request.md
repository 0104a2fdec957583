# A request's second write undoes a later request
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes for old orders.
**How it showed.** `uncordon HOST RACK` was abandoned. A later `cordon RACK` was acknowledged. Then the first request's second write reached the store, and the rack took guests again.
**What caused it.** [The earlier fix](late-write-undoes-a-later-request.md) settled the writes that had begun before a request waited for its turn, and not those that began meanwhile.
**The fix.** `Reconciler::await_turn()` settles them again.
**Its cost.** None, unless a write is on its way.
**The test.** `tests/defects/answers/late_second_write_undoes_a_later_request.py`
