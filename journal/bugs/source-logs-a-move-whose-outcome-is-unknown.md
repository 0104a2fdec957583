# A source logs "moved to" for a move whose outcome is unknown
Cause: answers. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The store was restored in a pause. The guest stayed paused at its source.
**What caused it.** The source keeps its copy paused both after a handover and without a record, and logged both alike.
**The fix.** It logs that the store does not know the outcome.
**The test.** `tests/defects/answers/source_logs_a_move_whose_outcome_is_unknown.py`
