# A supervisor that is killed as it starts etcd loses its vote
Cause: stalls. State: fixed.

**Found by.** CI, in which `Supervisor.ARevokedMemberIsCutOffUntilItHasANewCertificate` failed once. The test was right, and is unchanged.
**How it showed.** With one member shut out, another was killed and restarted. It never started its etcd again, and the store waited for the member that was shut out.
**What caused it.** The supervisor broke the disk's seal, synced it, and only then started the shell that writes the next. A kill in between left the seal broken, so the disk counted as possibly old. A busy disk made that sync last long enough. The revocation only timed the kill.
**The fix.** The shell starts first, and the seal is broken once it has a session of its own. It writes both copies of the seal, so they agree wherever the supervisor dies.
**The test.** `Supervisor.AMemberThatIsKilledAsItStartsEtcdKeepsItsVote` kills it in that sync.
