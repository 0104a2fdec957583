# A repeated `stage` succeeds without a new guest
Cause: answers. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** A guest came to the rack during the first round. A later `gangway stage` said "Staged 2 of 2 guests" of three, and exited with 0.
**What caused it.** `draft_staging()` begins no round while one is at work, and that one is not planned again.
**The fix.** None yet. A repeat could begin a round if the guests have changed.
**The test.** `tests/defects/answers/repeated_stage_omits_a_new_guest.py`
