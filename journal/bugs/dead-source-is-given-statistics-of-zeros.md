# The move of a dead source has statistics of zeros
Cause: answers. State: fixed.

**Found by.** An independent check of recorded requests.
**How it showed.** The report's JSON gave that move `stats`, with a pause of 0. Its totals rightly counted it in `without_stats`.
**What caused it.** `MoveRecord.stats` was not `optional`, so the JSON always had it.
**The fix.** It is `optional`, and the web page allows for that.
**The test.** `test_a_move_whose_source_dies_has_no_stats_and_its_pages_still_count` in `tests/e2e/test_commit.py`
