# A returned domain's destination undefines the only good definition
Cause: deleting. State: fixed.

**Found by.** An independent test of the new `vm settle`, before its release.
**How it showed.** The source's libvirtd was down, its disk was empty, or its old copy had been undefined.
**What caused it.** The destination waited only while the source said that it waited.
**The fix.** The wait begins when the source reads the verdict, and a source without a definition does not end it.
**The test.** `tests/defects/settle/loser_undefines_before_a_returned_domains_source_reports.py`, `tests/defects/settle/source_with_an_empty_disk_takes_the_last_definition.py`, `tests/defects/settle/undefining_the_old_copy_removes_the_latest.py`
