# Accepting a backup from the middle of a move ends the running guest
Cause: deleting. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** The backup had a move that was not yet committed, and its destination was off by now. The guest ran on a third host. It was ended there, and booted afresh.
**What caused it.** Only the lower epoch of the old record protected the guest. The coordinator gave the guest back to its source, which raised that epoch.
**The fix.** That step, and the return of a booting domain to its home, wait as a restart does: until the accepted hosts have said what they run, and while one of them runs this guest.
**The test.** `tests/defects/deleting/backup_from_a_drain_ends_a_running_guest.py`
