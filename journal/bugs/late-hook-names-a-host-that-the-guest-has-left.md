# A late hook names a host that the guest has left
Cause: answers. State: fixed.

**Found by.** An independent review.
**How it showed.** A source's daemon returned after the guest had moved on. Its `after_move` named the first destination.
**What caused it.** The hook was given the keeper of its own move.
**The fix.** The ledger tells a move's loser who keeps the domain by its latest verdict. It does not know of a later `virsh migrate`, nor of a move whose record has been dropped.
**The test.** `tests/defects/answers/late_hook_names_a_host_that_the_guest_has_left.py`
