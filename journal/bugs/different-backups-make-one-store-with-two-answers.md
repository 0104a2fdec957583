# Different backups make one store with two answers
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d7c0864` first describes it.
**How it showed.** One member was restored from an older backup than the others. The store started, and what a key held depended on the member that was asked.
An independent review found it.
**What caused it.** Every restored member has the same log, whatever its database holds, and the supervisors compared only logs.
**The fix.** They also compare the latest record of each restored database, with its revision. If those differ they wait, and name the members.
**The test.** `tests/integration/etcd/recovery_test.cc::MembersThatWereRestoredFromDifferentBackupsDoNotStart`
