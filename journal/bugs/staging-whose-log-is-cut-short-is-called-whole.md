# A staging whose log is cut short is called whole
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A host came back with a quarter of its log, and its guest still counted as staged 30 s later.
**What caused it.** A guest's list follows its pages, and the note that had introduced it was then erased. So the log named no owner, and `list_guests()` took it for one of 0.2.0. Nor was a list that survived compared with the pages.
**The fix.** The introduction is kept, and the note that supersedes it is written last. A daemon that loads the logs calls a guest whole only if it finds that note, and every page of the list.
**The cost.** Up to 256 KiB of disk for each guest, and one look-up for each staged page after a restart. A log that 0.2.0 wrote has no lists, so it still cannot be checked.
**The test.** `tests/defects/answers/staging_whose_log_is_cut_short_is_called_whole.py`
