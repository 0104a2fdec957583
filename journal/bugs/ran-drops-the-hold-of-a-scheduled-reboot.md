# `roll --ran` does not hold a rack whose reboot is scheduled
Cause: safe. State: fixed.

**Found by.** An independent review of `fdaebf85`.
**How it showed.** The command ran `shutdown -r +5`, and the client was lost. After `--ran`, a return filled the rack, and the reboot killed the guest.
**What caused it.** The hosts were asked for their shutdowns only as a client reported the command's end.
**The fix.** They are asked too when `--ran` or `--rerun` stands in for that report. The wait for the hosts uses the same code, so a shutdown that it sees later is stored too, even in a new boot.
**The test.** `tests/defects/safe/ran_drops_the_hold_of_a_scheduled_reboot.py`, `LateShutdownTest`
