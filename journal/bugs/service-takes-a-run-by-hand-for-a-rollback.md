# After `--abandon` has been run by hand, the service's next start stops the store
Cause: store. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** The store worked again after the documented command. When a supervisor was given back to systemd, it took its disk for rolled back, and waited for the abandoned member.
**What caused it.** By hand a supervisor has no `RUNTIME_DIRECTORY`. It wrote a new seal on the disk, and left the old one in the service's directory.
**The fix.** A supervisor notes that directory in `store/run-dir`, and one that is given none uses it. So a run by hand now sees a rollback too.
**The cost.** None. On a machine whose service has not run in this boot there is no such directory, so docs/store.md says to start it once.
**The test.** `tests/integration/etcd/member_test.cc::HoldsWhenASupervisorIsRunByHandAndThenAsAService`
