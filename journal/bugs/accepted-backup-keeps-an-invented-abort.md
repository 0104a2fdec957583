# An accepted backup keeps an abort that it has invented
Cause: doubled. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** The racks could not reach a restored store, so it aborted a move that had been handed over. On `store accept` the source resumed, and the real guest was destroyed.
**What caused it.** The acceptance dropped only the moves that were still open.
**The fix.** A restored store aborts nothing, and its acceptance drops every verdict that an end has yet to settle.
**The test.** `tests/integration/control/restored_store_test.cc`, `tests/defects/store/accepted_backup_resumes_a_stale_copy_and_kills_the_guest.py`
