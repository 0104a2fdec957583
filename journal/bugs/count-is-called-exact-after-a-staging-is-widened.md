# A count of resends is too low, and is called exact, if a staging's rack is both source and destination
Cause: resends. State: open.

**Found by.** An independent review of the record of `8446fa29`.
**How it showed.** A staging was widened to a rack that it had entered. That rack's daemon restarted, and the new destination lost its disk. 1,166 pages crossed again. The report had 161, and no `uncounted_racks`.
**What caused it.** `Stager::hand_over()` sets `source_failed` only for a rack that the staging has never entered. And `are_passes_known()` only compares the number of confirmed passes with the number of guests, so one guest's repeats stand in for another's forgotten pass.
**The fix.** None yet.
**The test.** `tests/defects/resends/count_is_called_exact_after_a_staging_is_widened.py`
