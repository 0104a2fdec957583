# A colleague cannot go on with a roll after a failed check
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to rolls.
**How it showed.** `--ran` was refused, and without it the former administrator's cordon blocked the return.
**What caused it.** `--ran` was accepted only at the step of the command, although [a handover](colleagues-roll-lifts-a-stopped-rolls-cordon.md) now needs it later too.
**The fix.** Another administrator may give it until the check has passed.
**The test.** `tests/defects/safe/colleague_cannot_go_on_after_a_failed_check.py`
