# The lab's faults miss nova-compute with libvirt 11.3
Cause: chance. State: fixed.

**Found by.** An independent review of the connector to Nova.
**How it showed.** `Site.kill` found no process of a compute host.
**What caused it.** It knew them by a file in /etc, which another overlay hides there.
**The fix.** It knows them by their mounts.
**The test.** `strike` in `tests/nova/moves.py` checks which programs have ended
