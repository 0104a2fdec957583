# No fault of one member may do more harm than switching it off

**The problem.** Each of the store's bugs had a test of its own case. Nothing tried the cases in between, and reviews kept finding them.

**The test.** `Supervisor/OneFault` runs real supervisors and etcd. It has 393 cases:

| | |
|---|---|
| members | 1, 3 or 5, and one more or fewer after a step |
| step | at rest; a neighbour restarts or reboots; a blackout; a member joins or has joined; one is unlisted or removed; a backup is restored, or serves |
| fault | off; frozen; only etcd frozen; a read-only disk; a flipped bit in the notes, the log or the database; an empty or an old disk |
| victim | the first member, which leads a recovery, or the last |

A store that would serve without the victim must serve beside it. Any other may stay silent, and must serve once the victim is abandoned. In the end the victim rejoins, and the last confirmed write is there.

| option | why not |
|---|---|
| Enumerate `plan_recovery()` alone | The bug that it found lay between etcd's seats and what a halted member reports |
| Run each case twice, once with the member off, and compare | It doubles the time, and the answer for "off" follows from the count of voters. "Off" is one of the faults |
| All cases in CI | They take about 40 core-minutes, and each is one more chance of a failure by timing. CI has two, and the campaign `store` has all |

**What it found.** [One bug](bugs/abandon-fails-beside-a-member-without-a-seat.md), twice: the first fix left a case. Each showed in one case of about 200, since it needs a fault within a second of a rejoin.
Every case has passed once, on a tmpfs. 110 cases with a reboot, an unlisted member or a restore, and 105 others, ran after the last fix; the rest ran before it.

**Wrong guesses.** Restored stores seemed to lose their records. The test's store lacked the key that every ledger writes, so the supervisors rightly took it for unused.
A removal was expected to work with a member off. It is refused until every supervisor answers, and says so.

**Not covered.** A full disk, a partition, two faults at once, and a store that is old enough to send snapshots, which has only `MembersThatRejoinedFromASnapshotRestartTheStore`.
