# A refused or interrupted command leaves an empty report
Cause: answers. State: fixed.

**Found by.** An independent review of the maintenance commands.
**How it showed.** After a refused `roll --report FILE`, that file existed and was no JSON.
**What caused it.** The file was made at the start, to find a bad path early.
**The fix.** A file that was made for that check is removed at once.
**The test.** `tests/e2e/test_roll.py::test_one_command_rolls_all_racks_in_the_fewest_moves`
