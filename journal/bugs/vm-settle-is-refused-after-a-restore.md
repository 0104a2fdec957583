# `vm settle` is refused after a restore
Cause: answers. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** The store was lost between a handover and its commit. `status` said that the guest ran twice, and `vm settle` advised removing the real one.
**What caused it.** The source's move waited for ever for its record, so its host listed no move file.
**The fix.** If the store has no record, a domain's source ends its move, and leaves the paused copy to its move file.
**The test.** `tests/defects/store/vm_settle_is_refused_after_a_restore.py`
