# A pause that is told after its drain has ended is missing from the totals
Cause: answers. State: open.

**Found by.** An independent tester of the fixes to the store's members.
**How it showed.** A source's daemon died in a pause, and stayed away until the drain was cancelled. The report then listed a pause of 7.8 s, but its totals had none.
**What caused it.** A finished drain's totals are stored once. Its list is read from the moves' records.
**What was tried.** Nothing was built. Gangway promises both that a finished report does not change, and that it has every pause. Neither can give way without a wrong answer, so the report says that its figures may lack pauses (`moves.without_stats`).
**The test.** `tests/defects/answers/late_pause_is_missing_from_the_totals.py`
