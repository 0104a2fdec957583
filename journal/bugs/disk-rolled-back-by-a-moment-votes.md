# A member votes with a disk that was rolled back by a moment
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `a8e59f0` first describes it.
**How it showed.** By reading, and then in the test: the disk was put back, without a reboot, as it had been just before the member's last write. The member kept its vote.

**What caused it.** A rollback was seen only by a revision that was noted every 2 s.

**The fix.** Only something that is written after etcd's last write can tell its disk from every snapshot. So a process that outlives etcd and the supervisor writes a seal then, of which a copy is kept in memory. It costs one idle shell on each control host. If all three processes are killed at once, the member rejoins as after a reboot, which needs a majority of the others or all the supervisors.

**The test.** `tests/integration/etcd/supervisor_test.cc::DoesNotVoteWithADiskThatWasRolledBackWithinOneBoot`
