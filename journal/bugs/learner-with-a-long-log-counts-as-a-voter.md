# A learner with a long log counts as a voter after a blackout
Cause: store. State: fixed.

**Found by.** A developer. [The earlier fix](blackout-during-a-promotion-keeps-the-store-down.md) left it.
**How it showed.** With a made-up log of three files, the learner was not recognised. The store could then need `--abandon`.
**What caused it.** Only the last two files of the log were read, and the entry or snapshot that names the learner was in an earlier one.
**The fix.** If those two do not tell, all are read. If one is damaged or missing, the member counts as a voter, which loses nothing.
**Its cost.** A member with over 64 MB of log since its last snapshot reads all of that log when it recovers.
**The test.** `Wal.ALearnerIsKnownHoweverManyFilesItsLogHas`
