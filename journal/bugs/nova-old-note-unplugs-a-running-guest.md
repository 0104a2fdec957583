# An old note unplugs a guest that has come back
Cause: deleting. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** The guest lost its tap when `gangwayd` started.
**What caused it.** A restarted driver left the host a second time, without looking.
**The fix.** It leaves a guest alone that is here, or on its way here.
**The test.** `tests/defects/nova/old_note_unplugs_a_running_guest.py`
