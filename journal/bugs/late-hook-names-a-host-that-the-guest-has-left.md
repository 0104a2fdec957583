# A late hook names a host that the guest has left
Cause: answers. State: fixed.

**Found by.** An independent review.
**How it showed.** A source's daemon returned after the guest had moved on. Its `after_move` named the first destination.
**What caused it.** The hook was given the keeper of its own move.
**The fix.** [The source asks where the domain runs](late-hook-misses-a-virsh-migrate.md).
**The test.** `tests/defects/answers/late_hook_names_a_host_that_the_guest_has_left.py`
