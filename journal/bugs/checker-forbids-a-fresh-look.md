# The checker objects when a finished move looks at its guests again
Cause: chance. State: fixed.

**Found by.** [An independent review of the record of `afc02fca`](../record-before-the-last-fixes.md).
**How it showed.** The runs `stagings` and `rolls` of `tests/checker/promises` broke E11 and B1: `gone` of a finished drain had changed. The judge of `rolls` counted one more objection than it printed.
**What caused it.** The rule was wrong. `api.proto` says that an answer about one drain asks the hosts afresh for `gone`, and [the exit statuses](../exit-statuses.md) depend on that. Only the counts of a finished drain are promised to stay.
The judge prints three objections for each set of promises, and did not say that it had left any out.
**The fix.** `gone` has a rule of its own. It must never change in a list of drains. Between two answers about one drain, a guest's entry may change only near a fault, or a start, move or end of that guest. The judge says how many objections it has left out.
**The test.** `tests/checker/test_gone_guests.py`
