# A roll reopens a rack whose host fell silent in its check
Cause: safe. State: open.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A host had a shutdown scheduled and its daemon stopped while the check ran. The roll ended with 0, the host got a guest later, and its reboot killed that guest.
**What caused it.** `note_outcome()` tests `reboots_due()` but not `unheard_hosts()`, and the next step clears the rack's boots.
**The fix.** None yet.
**The test.** `tests/defects/safe/roll_reopens_a_rack_that_fell_silent_in_its_check.py`
