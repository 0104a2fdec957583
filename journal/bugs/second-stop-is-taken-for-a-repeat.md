# A suspend after an earlier stop in the same move is undone if libvirtd restarts
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** A guest was stopped and continued through QEMU's monitor, and later suspended. The daemon was stalled, and libvirtd restarted. The guest ran again.
**What caused it.** The second event of a stop was dropped as a repeat, and [the first no longer counted](old-stop-is-taken-for-a-suspend.md).
**The fix.** Each stop is kept.
**The test.** `tests/defects/meanwhile/second_stop_is_taken_for_a_repeat.py`
