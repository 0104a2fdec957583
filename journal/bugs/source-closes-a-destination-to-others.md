# One source's word closes a destination to all moves
Cause: hostile. State: fixed.

**How it showed.** By reading.

**What caused it.** A source reports that a move's destination is silent, since it notices that first. The scheduler then took that host for silent. So a source that lied, or that alone had lost its route, kept all other guests from that host.

**The fix.** The report closes that host only to the same source's guests.

**Test.** The simulator's `SilentForOneSource`, and `SchedulerTest.AHostThatOneSourceDoesNotHearIsClosedToThatSourceAlone`.
