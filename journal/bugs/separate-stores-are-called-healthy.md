# A slip in a restore makes three stores, which are called healthy
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** Each host's `--initial-cluster` had only its own name. `status` said "3 of 3 healthy", and a confirmed cordon was lost with one host.
**What caused it.** Recovery compared only the backups, and `status` merged the members' lists of voters.
**The fix.** A restored log has one entry for each member, and is not started unless those are as many as `store.members` has. Two voters of which neither lists the other count as down, for `status` and for "safe to switch off". The clusters' ids would not do, since `--force-new-cluster` keeps them.
**The test.** `Revival.StartsNoBackupThatWasRestoredForOtherMembers` and `Supervisor.MembersOfSeparateStoresAreNotCalledHealthy`.
