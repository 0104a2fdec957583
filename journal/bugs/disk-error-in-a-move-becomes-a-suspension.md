# A disk's error early in a move still becomes a suspension
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** The error came while the first copy of memory was being made. The domain arrived as if its user had suspended it.
**What caused it.** [The refusal](disk-error-becomes-a-suspension.md) was made only as a move began, and the last rounds ignored why a domain that they found paused was so.
**The fix.** They abort the move, and the next attempt refuses the domain.
**The test.** `tests/defects/answers/disk_error_in_a_move_becomes_a_suspension.py`
