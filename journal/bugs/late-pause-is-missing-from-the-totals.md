# A pause that is told after its drain has ended is missing from the totals
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to the store's members.
**How it showed.** A source's daemon died in a pause, and stayed away until the drain was cancelled. The report then listed a pause of 7.8 s, but its totals had none.
**What caused it.** A finished drain's totals are stored once. Its list is read from the moves' records.
**The fix.** The figures of pauses and slowdown are worked out from those records for each answer, by the function that an open drain uses (`add_pauses` in `report.cc`). The longest pause and the counts never fall below what was stored.
The metrics used to leave out a drain once a later one had begun, as one usually has by then. They now have its pauses if one of its moves' records has changed since, so `GangwayPauseTooLong` fires.
**Its cost.** Those figures of a finished drain can change, as its list always could. Its counts of moves, pages and bytes still describe its end. Each list of drains reads the records of their moves, in memory.
**The test.** `AnswersTest.TheTotalsHaveAPauseThatIsToldAfterTheDrainHasEnded`, `tests/defects/answers/late_pause_is_missing_from_the_totals.py`
