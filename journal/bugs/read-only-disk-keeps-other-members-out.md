# A read-only disk keeps other members from rejoining
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** Of five members, one had a read-only disk. Another rebooted, and waited for ever for it "to rejoin first".
**What caused it.** The broken member checked only for room before it took the turn to rejoin, and renewed that at each try. A turn never lapsed while its holder answered.
**The fix.** A supervisor writes a file before it takes the turn. A turn also lapses after 20 s in which its holder has neither renewed it nor run etcd. A member whose etcd runs and never catches up still keeps its turn.
**The test.** `Supervisor.AMemberWhoseDiskHasTurnedReadOnlyDoesNotBlockTheOthers`
