# A member of the store counts as down while the lead passes to another
Cause: answers. State: fixed.

**How it showed.** `StoreQuorumTest.AMemberIsInTheRackThatItsControlHostNames` failed under load. Its drain finished as safe, and the next answer said that it was not. A supervisor had just passed etcd's lead to a member with a faster disk.

**Cause.** The roll call asked each member once. Between two leaders, a sound member fails that question.

**Fix.** A member that answers, but has not proven its vote, is asked again for up to a second.

**Test.** `Etcd.EveryMemberCountsAsAVoterWhileTheLeadIsPassedOn`. Without the fix, 22 and 25 roll calls missed a member in ten changes of the leader.
