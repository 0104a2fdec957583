# A pause in which the source's daemon died is reported as none
Cause: answers. State: fixed.

**Found by.** The independent tester who made the sixth check of the promises.
**How it showed.** A guest stood still for 7.7 s under a limit of 5 s, while its source's daemon was down. The report had no such pause, and none over the limit.
**What caused it.** Only the source's daemon knew the times of a pause, and only in its memory. Without its statistics, even the destination's `held_us` was left out.
**The fix.** The source notes in the instance's directory when a pause began, as soon as that pause would outlast the daemon. Whoever resumes the guest after the move has ended reports its length.
The report takes the longest of that, the source's figure and the destination's, and counts the moves that have no statistics.
**Its cost.** One small file in `run_dir` is written in each pause. Without statistics, the pause of a move that was handed over lacks the part before its root arrived, and the move's pages and cancelled pauses are still missing.
So is a pause that ends after its drain has: the totals are fixed then. `moves.without_stats` says that figures may be missing.
**The test.** `AnswersTest.AReportHasThePauseOfAMoveWhoseSourceToldNothing`, and `tests/defects/answers/pause_of_a_dead_source_is_not_reported.py`
