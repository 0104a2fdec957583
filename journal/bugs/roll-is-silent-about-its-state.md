# A stopped roll is not shown, and a skipped staging is not explained
Cause: answers. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** The web page showed one of two open rolls. Nothing said why the second rack was not staged.
**What caused it.** Neither had a place in the output.
**The fix.** The page lists every open roll, and a rack says why it is not staged.
**The test.** `tests/defects/routes/web_page_hides_a_stopped_roll.py`, `tests/defects/routes/roll_does_not_stage_its_second_rack.py`
