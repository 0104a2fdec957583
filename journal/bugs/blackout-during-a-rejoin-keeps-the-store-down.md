# A loss of power during a rejoin keeps the store down
Cause: store. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The learner had the longest log, so the two voters were never started together. With one voter lost, `--abandon` did nothing.
**What caused it.** The plan did not know who votes.
**The fix.** A learner notes that on its disk until it asks for its vote, and is left out of the plan. A last voter of three starts as the only
member, after its whole log has been marked as committed. A loss of power between that request and the promotion can still need `--abandon`, which the
log then names.
**The test.** `tests/defects/store/blackout_during_a_rejoin_keeps_the_store_down.py`, `tests/defects/store/abandon_does_nothing_during_a_rejoin.py`,
`tests/integration/etcd/supervisor_test.cc::ALastVoterThatStartsAloneKeepsItsLastWrite`
