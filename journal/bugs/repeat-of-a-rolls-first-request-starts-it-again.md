# The repeat of a roll's first request runs the whole roll again
Cause: answers. State: fixed.

**Found by.** An independent review of the record of `5a4d5427`.
**How it showed.** `gangway roll` lost its first reply. A second client went on with that roll, and finished it. The first then repeated its request, got a new roll, and ran the command on the rack again.
**What caused it.** A roll keeps only its latest `runner`, so `same_roll()` does not know an earlier one. By reading, such a repeat also takes an open roll back from the newer client, and restarts a cancelled one.
**The fix.** A roll keeps its last 100 runners. The repeat of any of them gets that roll, and changes nothing.
**The test.** `tests/defects/answers/repeat_of_a_rolls_first_request_starts_it_again.py`
