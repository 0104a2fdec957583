# A blackout while a learner asks for its vote can keep the store down
Cause: store. State: open.

**How it showed.** All three control hosts lost power just after a learner had noted that it may have a vote. It had synced a write that neither voter had. The supervisors never start the two voters together, until `--abandon` names the learner. Nothing is lost.
**What caused it.** The learner's log is the longest, and counts as a voter's. But it can elect nobody.
**What was tried.** Nothing was built. To leave that log out would lose a write if the promotion had succeeded and one other disk was rolled back. To note the vote only afterwards has the same risk. Finding the promotion in the learner's own log would narrow the window further, but not close it: it may be there, and not be committed.
**The test.** `tests/defects/store/blackout_during_a_promotion_keeps_the_store_down.py`
