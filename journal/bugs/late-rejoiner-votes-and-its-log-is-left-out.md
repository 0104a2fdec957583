# A member that was paused while it rejoined votes, and its log is left out after a blackout
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `9c101fc` first describes it.
**How it showed.** Of five members, one was paused for over 20 s just before its empty etcd started. It lost its turn, and that etcd took the voter's seat which another had given it, while its disk said "learner". With a disk like that, a blackout and two lost disks, the store silently lacked an acknowledged write.
**What caused it.** The fix for [a dead rejoiner](dead-rejoiner-blocks-the-others.md). etcd finds its seat by its address, and the supervisors leave a learner's log out.
**The fix.** The note names the learner's id, and holds only for a log with that id. An empty note, from an earlier release, holds as before.
**The test.** `tests/integration/etcd/rejoin_test.cc::AMemberThatVotesUnderAnotherIdThanItsLearnersKeepsItsWrites`
