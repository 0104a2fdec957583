# A new roll takes an `--until` that has just passed for tomorrow
Cause: answers. State: fixed.

**Found by.** A trial of a month's operations.
**How it showed.** At 06:05, `roll --until 06:00` started with a window of almost 24 hours.
**What caused it.** Only the repeat of an open roll was checked. `drain --deadline` and dry runs had no check either.
**The fix.** A time of day that has passed in the last six hours is refused where it is parsed. The message gives the length to use if tomorrow is meant.
**The test.** `ATimeThatHasJustPassedIsNotTakenForTomorrow`, and `tests/e2e/test_roll.py`
