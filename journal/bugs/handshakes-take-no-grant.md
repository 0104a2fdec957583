# Some handshakes take no grant
Cause: cap. State: fixed.

**Found by.** An independent review of the design.
**How it showed.** By reading; it was a limit of `docs/cap.md`.
**What caused it.** A repair and a count of resends dialled other racks directly. Leaders cannot ask each other before they have met.
**The fix.** The first two wait for a grant, as a move does. The reserve has 3 kB for each other leader.
**The test.** `Staging.ItsCountDialsNoSourceWithoutAGrant`, for the count only
