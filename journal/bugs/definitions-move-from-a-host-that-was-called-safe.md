# Definitions are moved from a host that somebody else was told is safe
Cause: safe. State: fixed.

**Found by.** An independent review, by reading.
**How it showed.** After one administrator's "safe", or under a roll's command, another's `drain --move-definitions` opened moves on that host. A loss of power then leaves a domain to be settled.
**What caused it.** A cordon keeps guests from entering. Nothing checked new work that begins on an empty host.
**The fix.** That drain and its dry run are refused while the host is empty under another's cordon, or held by a roll.
**The test.** `DrainedHostsTest.OnlyWhoeverWasToldSafeMayMoveItsDefinitionsAfterwards`
