# `vm move` succeeds for a guest on a dead host
Cause: answers. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** It said that every guest is in its place, and exited with 0.
**What caused it.** Nobody was asked about a guest whose last list had it there already.
**The fix.** Its host must say now that it runs.
**The test.** `tests/defects/sight/move_succeeds_for_a_guest_on_a_dead_host.py`
