# A roll with `--reboots` awaits no control host
Cause: safe. State: fixed.

**Found by.** An independent review of drains and rolls, from the code.
**How it showed.** The roll went on while the rack's control host had yet to reboot, and counted on its vote for the next rack.
**What caused it.** It noted only the boots of hosts for guests.
**The fix.** It also notes those of the control hosts that name the rack.
**The test.** `ControlHostRollTest.TheRebootOfAControlHostIsAwaitedToo`
