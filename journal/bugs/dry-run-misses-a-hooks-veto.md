# The dry run misses a hook's veto
Cause: answers. State: open.

**Found by.** An independent review.
**How it showed.** The dry run passes a domain that `before_move` then keeps.
**What caused it.** A hook answers only by running, and may act, which a dry run must not.
**The fix.** None is possible. A hook that takes a ticket from a service, and vetoes if there is none, answers only by taking it, so a dry run that ran it would change the drain's outcome.
An existing hook would ignore a variable that told it not to act. The dry run now says how many moves a hook may yet veto (`unasked_hooks`).
**The test.** `tests/defects/answers/dry_run_misses_a_hooks_veto.py`
