# `--cpu nan` stands for the default limit
Cause: answers. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** `gangway drain r01 --cpu nan --dry-run` was accepted. A developer then found the same for `inf`, and that the API took `"Infinity"` for a deadline. Its check of an image's age had the same gap.
**What caused it.** JSON has no such numbers. The command sent `null`, which the coordinator reads as a field that was left out. The checks of a deadline and of an age had only a lower bound.
**The fix.** The command refuses a number of cores that is not finite, and the API refuses such a deadline or age. Sizes, rates and times on the command line were checked already.
**Its cost.** None.
**The test.** `test_cores_must_be_finite` in `tests/e2e/test_command_line.py`, and `test_the_api_takes_only_finite_numbers` in `tests/e2e/test_bad_input.py`
