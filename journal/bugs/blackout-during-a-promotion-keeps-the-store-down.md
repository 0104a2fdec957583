# A blackout while a learner asks for its vote can keep the store down
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `6297232` first describes it.
**How it showed.** All three control hosts lost power just after a learner had noted that it may have a vote. It had synced a write that neither voter had. The supervisors never started the two voters together, until `--abandon` named the learner. Nothing was lost.
`--abandon` of a voter did not help either, if the promotion was waiting for that voter.
**What caused it.** The learner's log was the longest, and counted as a voter's. But it could elect nobody. To leave that log out always would lose a write if the promotion had succeeded and one other disk was rolled back.
**The fix.** The log itself tells, in `etcd/supervisor/wal.cc`:

- If it shows its member as a learner, by an entry or by its snapshot, and has no promotion after that, it is left out. A leader counts a member only for entries that follow the promotion, so no write has relied on it.
- If the most advanced log has a promotion that is not marked as committed, its supervisor marks it before the start. The member can then be elected in the ordinary way. No other log could have won,
  and etcd answers no client before a majority has those entries.

It costs no time. The supervisor now knows two more of etcd 3.4's private formats. A learner with over 64 MB of log needed [another fix](learner-with-a-long-log-counts-as-a-voter.md).
**The test.** `tests/integration/etcd/promotion_test.cc`, `tests/defects/store/blackout_during_a_promotion_keeps_the_store_down.py`
