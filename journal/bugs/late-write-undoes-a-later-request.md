# A write that timed out undoes a later request
Cause: answers. State: fixed.

**Found by.** The independent tester who made the fifth check of the promises.
**How it showed.** An `uncordon` timed out. A later `cordon` was acknowledged. Then the first write reached the store, and the rack took guests again.
**What caused it.** A request that found its work done wrote nothing, so the earlier transaction's expectations still held. The same went for caps, `group delete`, a drain's
pause, resume and limits, `vm create`, `vm delete`, `image prune` and `host forget`.
**The fix.** Every `LeaderTerm::change()` also expects the revision of one key, `offices/fence`. A request first waits for the changes that are on their way. If the store has
left one unanswered, it writes that key, which voids it. An earlier term's writes were void already.
**Its cost.** One more expected key in each such transaction, and one more write after a timeout. A request may wait for the store's answer to an earlier one.
A request that the coordinator is still working on, such as the later batches of a long `vm create`, is not cancelled when its client goes away.
**The test.** `tests/defects/answers/late_write_undoes_a_later_request.py`
