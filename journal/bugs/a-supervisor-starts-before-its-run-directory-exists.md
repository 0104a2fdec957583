# A test's supervisor starts before its run directory exists
Cause: chance. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** `Supervisor.DoesNotVoteWithADiskThatWasRolledBackWithinOneBoot` failed once under load: a sound member rejoined under a new id.
**What caused it.** The test made the directory after it had started the supervisors. One that was quicker ran without it, and its successor rightly distrusted a seal of which it had no note. A delay of a second before the directory is made shows that.
**The fix.** The test starts that supervisor again once the directory is there. Its checks are unchanged.
**The test.** That test.
