# A `--deadline` that joins an open drain is planned for only its own hosts
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to the store and the commands.
**How it showed.** A command for one host of an open drain promised 7 s, and took 65. One that joined a paused drain was accepted too.
**What caused it.** [The earlier fix](dry-run-ignores-the-drain-that-it-joins.md) took over the open drain's cap, but the command waits for all of that drain.
**The fix.** The plan is that of the whole open drain, with all its settings. A paused drain meets no deadline.
**The test.** `tests/defects/answers/deadline_of_a_part_of_a_drain_is_missed.py`
