# After a restart, a staged guest of zeros is said to have lost pages
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to stagings.
**How it showed.** The daemon of its destination was restarted, and the staging then named that guest as a shortfall.
**What caused it.** A guest was named in the log at its first offer, and this one had made none.
**The fix.** The end of a pass names it too.
**The test.** `tests/defects/answers/restart_calls_staged_pages_lost.py`
