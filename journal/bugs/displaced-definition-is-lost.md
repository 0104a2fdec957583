# `replace-definitions` removes a definition that nothing replaces
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** A drain took a transient domain home, and undefined it there. An aborted move removed the destination's definition too.
**What caused it.** The destination undefined it as the move began.
**The fix.** It notes that, and puts the definition back with its autostart and its state unless the move has brought another.
**The test.** `tests/defects/belongings/drain_removes_the_only_definition.py`, `tests/e2e/test_domain_belongings.py`
