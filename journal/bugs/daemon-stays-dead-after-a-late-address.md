# A daemon whose host gets its address late stays dead
Cause: stalls. State: fixed.

**Found by.** An independent review of `67402373` on stock hosts.
**How it showed.** It exited with 2 at boot, and systemd did not restart it.
**What caused it.** A missing address was taken for bad input.
**The fix.** It exits with 1.
**The test.** `tests/defects/bounds/daemon_stays_dead_after_a_late_address.py`
