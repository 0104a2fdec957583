# What a new leader must leave

**The problem.** Bytes that a leader has granted may wait in a frozen sender's socket for a minute, and then cross at once. Its successor knew nothing of them.
It left an eighth of the cap free for 65 s if the old leader had [promised](failover.md#how-much-a-new-leader-must-leave) to let senders hold little, and otherwise half.
On separate machines senders held 3 to 9% of a second's bytes, and the promise was withdrawn at 6%. In 2 of 12 drains a probe called a leader slow, and its resignation then cost 33 s.

| option | why not |
|---|---|
| A resigning leader tells its successor what is held | It does nothing for a failure |
| Leave the room until every host has answered | A leader that has lost power never does |
| The same, but with a fixed share for each silent host | A host may hold a fifth, which is 13 s. A smaller share would slow a single large host. And the successor does not know which hosts had grants: those that were off for weeks would count too |
| Ask the receivers to close a silent sender's connections | Moves now wait out 30 s of silence |
| **A limit for each holder in the ledger, and a declaration from each** | Chosen |

A limit is twice what its holder has lately held, and at least 12 ms of the uplink. It is raised before it is passed, with the leader's next confirmation.
A host declares what it holds on each new connection, and a leader does so to each rack that it sends to, with the sum of its own missing hosts' limits. Nobody is believed for more than its limit.

That replaced the promise, the ids of accounts in each grant, and a renewal's power to take room. A leader whose disk is slow no longer resigns, since it does not use its disk.

## Measured

`gangway-sim --case NewLeader --seed N`, for 1 to 20: four hosts fill 100 Mbps into four others. The figure is the seconds of the cap that went unused in the next 70 s, beyond the usual. One run each, in virtual time.
On a long path each message takes 1 to 10 ms. Each pair is the source rack's leader, and the destination rack's.

| the leader | before, with the promise | before, without it | now | now, long paths |
|---|---|---|---|---|
| resigns | 8.4, 8.4 | 32.3, 32.3 | 0.4, 0.4 | 0.0, 0.2 |
| is killed, and restarts | 9.5, 9.5 | 33.5, 33.5 | 1.6, 1.6 | 1.2, 1.2 |
| is frozen for 5 s | 10.6, 10.4 | 34.6, 34.3 | 2.6, 2.5 | 2.4, 2.0 |
| is cut off for good | 10.6, 10.4 | 34.5, 34.2 | 3.4, 2.5 | 4.6, 1.9 |
| is killed, and so is the next, 5 s later | 11.1, 11.2 | 36.0, 36.0 | 2.9, 2.8 | 2.6, 2.5 |

The column without the promise was found by accident: the test's ledger did not hand the promise on.

## Found by reading

- The old leader's last second and the stranded bytes can fall into one second with the new leader's first grants. A gap of 150 ms covers that only if less than 15% is stranded. The gap now grows with the inherited limits, to 500 ms.
- A receiving leader that lost a sending rack's leader left room for 4 s, although that rack's senders may be frozen. It is now 65 s, or until that rack's next leader declares.
- If the reply to an election is lost, the repeated request finds its caller in office already. It must still return the limits.

## What it still costs

- A leader declares only to the racks that it has a reason to call. If it has no more to send to one, that rack keeps its room for the 65 s.
- A silent host's limit is passed on to each next leader with a new 65 s.
- A holder's first grant waits for a write to the store, and a store that refuses writes lets nobody hold more than before.
- Limits of over 3.5 KiB in all, as of 110 busy hosts with short names, are not stored. The next leader then leaves half.
