# The dry run and `--deadline` ignore the limits of the drain that they would join
Cause: answers. State: fixed.

**Found by.** The independent tester who made the fifth check of the promises.
**How it showed.** A dry run promised 1 s at its own `--cap`. The same command then joined a slower drain, which needed 48 s, and its deadline of 30 s was not checked.
**What caused it.** The plan was made from the request alone, and a request that joined skipped the deadline.
**The fix.** Such a request is planned with the open drain's cap, destinations and pause, and its deadline is checked against that plan.
**The test.** `tests/defects/answers/dry_run_ignores_the_drain_that_it_joins.py`
