# The dry run misses an optional medium or a block device with other content
Cause: answers. State: fixed.

**Found by.** An independent review.
**How it showed.** It chose a host that the move then refused.
**What caused it.** An open optional medium, and a block device that is only read, had no need. The need `optional` was always met.
**The fix.** Both get that need, which compares the file if the host has one.
**The test.** `tests/defects/answers/dry_run_misses_another_optional_medium.py`, and `dry_run_misses_a_block_device_with_other_content.py` beside it
