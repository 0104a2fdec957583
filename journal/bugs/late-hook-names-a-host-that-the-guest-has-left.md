# A late hook names a host that the guest has left
Cause: answers. State: open.

**Found by.** An independent review.
**How it showed.** A source's daemon returned after the guest had moved on. Its `after_move` named the first destination.
**What caused it.** Not established. It seems to take the host from its own move.
**The fix.** None has been tried.
**The test.** `tests/defects/answers/late_hook_names_a_host_that_the_guest_has_left.py`
