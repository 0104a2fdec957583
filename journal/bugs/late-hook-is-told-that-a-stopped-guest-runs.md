# A late hook is told that a stopped guest is on its destination
Cause: answers. State: fixed.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** A source's daemon was down while its move committed, and the guest was destroyed and undefined. Its `after_move` was then told `moved`, and the destination as the host where the guest is now.
**What caused it.** `host_after()` falls back on the verdict's keeper, even if that host has just answered that it does not run the domain.
**The fix.** None yet.
**The fix.** If the keeper says that it does not run the domain, and no other host does, the hook is told `stopped`.
**The test.** `tests/defects/answers/late_hook_is_told_that_a_stopped_guest_runs.py`
