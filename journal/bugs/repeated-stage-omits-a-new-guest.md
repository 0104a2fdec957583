# A repeated `stage` succeeds without a new guest
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** A guest came to the rack during the first round. A later `gangway stage` said "Staged 2 of 2 guests" of three, and exited with 0.
**What caused it.** `draft_staging()` begins no round while one is at work, and that one is not planned again.
**The fix.** A round is planned again before it ends, if a guest has come since its last plan. That holds with no repeat too, and stops no pass.
**The test.** `tests/defects/answers/repeated_stage_omits_a_new_guest.py`, and `StagingTest.ARoundTakesInTheGuestsThatHaveComeSinceItWasPlanned`
