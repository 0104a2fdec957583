# The dry run misses a hook's veto
Cause: answers. State: open.

**Found by.** An independent review.
**How it showed.** The dry run passes a domain that `before_move` then keeps.
**What caused it.** A hook answers only by running, and may act, which a dry run must not.
**The fix.** None is known.
**The test.** `tests/defects/answers/dry_run_misses_a_hooks_veto.py`
