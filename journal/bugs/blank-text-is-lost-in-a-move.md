# A move drops a serial number that is a space
Cause: arrival. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** The destination's definition lacked such an SMBIOS entry, and such a disk's serial.
**What caused it.** The parser drops texts that are only white space.
**The fix.** They are put back for the entries of `sysinfo`, and for a disk's serial, vendor and product. To keep them everywhere would change what the checks of paths see.
**The test.** `Description.KeepsBlankTextsThatTheGuestSees`
