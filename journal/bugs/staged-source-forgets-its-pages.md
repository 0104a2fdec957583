# A staged source that the drain leaves out forgets its pages, and the count is called exact
Cause: resends. State: open.

**Found by.** An independent review of the record of `8446fa29`.
**How it showed.** Two racks were staged, one destination lost its disk, and a drain of one of the racks lasted over five minutes. 1,062 pages crossed again. The report had 106, and no `uncounted_racks`. That is one fault, and docs/drains.md says that the loss of one host hides no resend.
**What caused it.** The adopting drain is not announced to the staging's other source racks, so `SentLog` there forgets it after five minutes. `are_passes_known()` takes the empty answer for a whole one, since it only compares the number of passes with the number of guests.
**The fix.** None yet.
**The test.** `tests/defects/resends/staged_source_that_a_drain_leaves_out_forgets_its_pages.py`
