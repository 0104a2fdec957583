# The simulator expects a dispute from a host whose disk is dead
Cause: chance. State: fixed.

**Found by.** A developer, when a change of timing brought it to seed 493.

**How it showed.** "r2c does not say that the store is wrong". That host's disk had died, and its daemon was restarted before it had met the wrong store.

**What caused it.** The check. Such a daemon cannot read its mark, like one with an empty disk, which was excused already. It rightly followed the other hosts' dispute, and changed nothing.

**The fix.** The check excuses a daemon that it has itself restarted on a dead disk. That host must still start, end and delete nothing.

**The test.** `tests/sim/wrong_store.cc`
