# A move drops a domain's autostart
Cause: down. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** `virsh autostart --once` was lost. So was any autostart, if the next boot needed more memory than the new host had.
**What caused it.** Only the lasting kind was read. The size was checked after the handover, when it was too late to refuse.
**The fix.** Both kinds move. The size is a need, and the destination checks it again before the handover.
**The test.** `tests/defects/belongings/move_drops_autostart_once.py`, `tests/e2e/test_hostile_claims.py`
