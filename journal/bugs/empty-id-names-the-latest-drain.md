# An empty id is taken for the latest drain, which may be safe
Cause: safe. State: fixed.

**Found by.** The independent tester who made the fifth check of the promises.
**How it showed.** A script's `drain --detach` was refused, and its `drains watch "$id"` exited with 0 for an earlier drain of other places. `--cpu ""` was dropped in silence.
**What caused it.** An empty argument was taken for one that had been left out.
**The fix.** `gangway` refuses every empty argument, with status 2. Only `--group` and `--tenant` may be empty.
**The test.** `tests/defects/safe/empty_id_names_the_latest_drain.py`
