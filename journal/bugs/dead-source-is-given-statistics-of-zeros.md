# The move of a dead source has statistics of zeros
Cause: answers. State: open.

**Found by.** An independent check of recorded requests.
**How it showed.** The report's JSON gave that move `stats`, with a pause of 0. Its totals rightly counted it in `without_stats`.
**What caused it.** `MoveRecord.stats` is not `optional`, so the JSON always has it.
**The fix.** None was tried. The field would become `optional`, and the web page and each script that reads it would have to allow for that.
**The test.** `tests/defects/answers/dead_source_is_given_statistics_of_zeros.py`
