# A definition's move commits after somebody has undefined the new copy
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** The drain called it moved, and no host had it.
**What caused it.** The destination did not look again after it had waited for the source's lock.
**The fix.** It looks just before the handover, and the drain tries again.
**The test.** `tests/defects/sight/definition_is_committed_to_no_host.py`
