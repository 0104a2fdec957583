# A staging whose log is cut short is called whole
Cause: answers. State: open.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A host came back with a quarter of its log, and its guest still counted as staged 30 s later.
**What caused it.** By reading: the log has lost its guests' lists, so `list_guests()` takes it for one of 0.2.0.
**The fix.** None yet.
**The test.** `tests/defects/answers/staging_whose_log_is_cut_short_is_called_whole.py`
