# `vm move` joins a drain that has finished with its guest
Cause: answers. State: fixed.

**Found by.** An independent review of drains and rolls, from the code.
**How it showed.** The command waited for an open drain that would never move that guest.
**What caused it.** It joined any open drain with the same guests and target. But a drain moves each guest once, and only from where it found it.
**The fix.** It joins only if each of its guests is in place, or is still to be moved by that drain.
**The test.** `DomainsTest.AMoveJoinsNoDrainThatHasFinishedWithItsGuest`
