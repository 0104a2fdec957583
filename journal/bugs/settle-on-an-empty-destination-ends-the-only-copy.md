# `vm settle` on a destination that never ran the guest ends its only copy
Cause: deleting. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** The store was lost in a pause, and restored. `vm list` said to name "the host that is to keep it". `vm settle` on the destination succeeded with no warning, and ended the paused guest. On the source, which docs/store.md says to name, it resumes that guest.
**What caused it.** `check_no_rival()` counts no paused source, even if the destination has reported `never_ran`.
**The fix.** A source that is known to have the only copy is a rival of every other host. The refusal names it.
**The test.** `tests/defects/settle/settle_on_an_empty_destination_ends_the_only_copy.py`
