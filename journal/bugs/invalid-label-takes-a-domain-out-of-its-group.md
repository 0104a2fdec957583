# An invalid tenant or isolation takes a domain out of its group
Cause: answers. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** One domain of a `--separate-hosts` group had `isolated="yes"`. A drain put another on its host, and exited with 0.
**What caused it.** [The earlier fix](unknown-label-takes-a-domain-out-of-its-group.md) kept the group only beside an unknown label.
**The fix.** A group counts whenever it is a valid name.
**The test.** `Description.AWrongTenantOrIsolationLeavesTheGroup`
