# A roll reopens a rack whose host fell silent in its check
Cause: safe. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A host had a shutdown scheduled and its daemon stopped while the check ran. The roll ended with 0, the host got a guest later, and its reboot killed that guest.
**What caused it.** `note_outcome()` tests `reboots_due()` but not `unheard_hosts()`, and the next step clears the rack's boots.
**The fix.** After the check, the roll waits for its hosts again. The script had expected it to stop at once, and so ran out of time; it now gives a `--host-timeout`.
**The test.** `tests/defects/safe/roll_reopens_a_rack_that_fell_silent_in_its_check.py` and `LateShutdownTest.AHostThatFallsSilentInTheCheckHoldsItsRack`
