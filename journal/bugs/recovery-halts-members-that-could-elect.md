# A recovery halts members that were about to elect a leader
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates. The third case came from a review of the tests that fail by chance.
**How it showed.** The store stayed down in three cases. One disk was read-only, and another supervisor was restarted. A store of one was restarted beside two new members. Two of five members served after an `--abandon`, and stalled for a moment.
**What caused it.** The leader halted all members at once if fewer ran than a majority of `store.members`, or if the store had been down for 5 s. A halted member starts only by a plan, and no plan could be made.
**The fix.** Before the first halt of an outage, the members get time for an election.

- That time counts from when all supervisors answer.
- A member that is about to start by itself counts as running.
- The leader asks a running etcd for its voters. It waits 5 s if a majority of those runs or if that etcd does not answer, and 30 s if all run.

Members that do not run are halted first, so one with a broken disk ends the round before it has harmed the others.
Undoing a halt when no plan follows would also cover longer stalls. That needs a new order between supervisors, and must not start the members of two different stores. It was not built.

**Its cost.** A recovery that is needed begins up to 5 s later if some etcd runs, and 30 s later if all voters do.
**The test.** `Supervisor.AStoreOfOneStartsAgainBesideTwoNewMembers`, which has the third case's cause too, and `Supervisor.TwoMembersServeAgainBesideOneThatCannotBeHalted`.
