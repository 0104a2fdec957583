# A staging misses the failure of a source in a rack that it has entered
Cause: resends. State: fixed.

**Found by.** An independent tester.
**How it showed.** A source restarted, and its destination lost its disk. 1,166 pages crossed again. The report had 161, and called that exact.
**What caused it.** A rack's failure was noted as a destination's or as a source's, but a widened staging makes a rack both.
**The fix.** It is noted as each that applies.
**The test.** `tests/defects/resends/count_is_called_exact_after_a_staging_is_widened.py`
