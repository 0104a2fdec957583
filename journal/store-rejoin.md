# Letting a member of the store vote again

**The problem.** etcd 3.4 loses an acknowledged write, silently, if a member comes back on an old or
empty directory beside one that lags. Nothing on the disk tells an old copy from a loss of power.
`LostWrite` in `tests/unit/store/keeper_test.cc` is that sequence, for each member and both kinds of disk.

**With a healthy majority** the known remedy works: remove, add as a learner, start empty, promote. It
is done after every reboot, which is affordable: 0.25 to 0.30 s for a small store, 2.4 s with 256,000
guests (one run), on loopback. etcd's `--strict-reconfig-check` is off, since it refuses changes until
peers have been connected for five seconds. Keepers take turns through a key instead.

A keeper that is merely restarted keeps its identity, if the boot id and the inode of the log's
directory are unchanged. Without that, killing one keeper while another control host was down would
have needed an administrator.

**Without a majority** there were two candidates. Only the second was built.

1. Restart the best log with `--force-new-cluster`, and have the others rejoin. As we understand etcd,
   that drops entries past the member's *recorded* commit index, which is not synced with each write,
   so it could drop the very write that we are protecting. It also serves for a while from one disk.
2. Stop all, read the end of each write-ahead log, and start the best together with a minority of the
   rest. That minority cannot elect one of its own, and etcd's ordinary election does the rest.
   From power on to the first write took 0.14 to 0.56 s in ten runs, and 2.4 s with 256,000 guests.

Two keepers that each made such a plan could start different laggards, which together are a majority.
So only the first by name plans, and its orders carry tickets that any later halt or start voids.

**Wrong guesses.**
- `--client-cert-allowed-hostname` looked like the way to admit only control hosts. It breaks etcd's
  own JSON gateway in 3.4.23, whose connection to its own server fails the check. Control hosts'
  certificates come from an intermediate authority instead, the only one that etcd trusts.
- Starting all founders at once was slower: often 2.2 to 2.5 s, against 0.35 s when they start 100 ms
  apart. A founder seems to wait a second for each peer whose port is open but not served yet.
- A keeper that tried to promote its member whenever that had no leader sat out a 3 s timeout just
  when it should have been comparing logs. It now promotes only a learner.

## Every case

| the supervisor finds | it does |
|---|---|
| its member was up to date earlier in this boot, and no file has been put back since | starts the member as it is, unless another supervisor says that it runs a different store. On a full disk it waits |
| a healthy majority of the others | removes its member, adds a learner (a member without a vote) with an empty log, and promotes it when it has caught up. Until then the old log is kept in `store/previous` |
| a healthy majority that lacks decisions of its own log | waits, and logs `WRONG STORE` |
| no majority, and every supervisor answers | all supervisors stop their members and compare the logs. The members with the most advanced log start. Others start with them only as a minority. The rest then rejoin as learners. A member whose log lacks its promotion takes no part, and is no lost disk. A promotion in the most advanced log is taken as committed |
| no log and no records anywhere | creates a new store. Every supervisor must be up for that |
| a [restored backup](../docs/store.md#backup-and-restore) on every member | starts them all |
| no log anywhere, but records on some disks | waits, and logs that |
| no majority, and a supervisor does not answer | waits, and logs whom it waits for |
| no majority, and the supervisors' `store.members` differ on the address of the first member, by name, that is not abandoned | waits, since that machine may have been replaced. That member's supervisor logs what to correct |
| no majority, and a majority of the disks are empty or damaged | waits, and logs that |

Beside etcd waits a shell, `gangway-seal`, which writes a seal on the disk once etcd has ended. No snapshot that was taken earlier has that seal.
If that shell is killed too, the member is treated as after a reboot.

The supervisor reads etcd's write-ahead log itself, and that format is private to etcd. So it runs only etcd
3.4 and 3.5, with which it is tested. It refuses any other version before it changes anything. A bad record counts as
the end of the log only if it is a write that a loss of power interrupted. Any other bad record makes the log
*damaged*. A damaged log counts as a lost disk, and no new store is created over it. So does, for a minute, a member whose etcd
has died three times without serving, unless its disk is full. But if no damage is found in its database, and its log is the longest,
the supervisors wait for it, and log that. Mend the cause, or [abandon](../docs/store.md#if-a-member-will-not-come-back) that member.

Members rejoin one at a time. With five, one that dies while it is rejoining holds the next up for 20 s, and then counts as down. A replaced machine that is switched on again waits, and logs why.
Until the new machine's member has joined and its control daemon has run, that member may stand in any rack, as one without `rack` may.

**The wait for a silent supervisor has no fix.** Say that A and C have acknowledged a write, A's disk is rolled back, and C is silent. A and B then have the very disks that they would have without that write.
To start them would lose it. So the wait costs time, which the promises allow, and only an administrator can know that no disk is old.
A learner with [a very long log](bugs/blackout-during-a-promotion-keeps-the-store-down.md) also costs only time. No fix was tried for that one: reading all segments would recognise it, but every voter with such a log would read them too, on its supervisor's loop.

`--abandon` has no more effect once the store works again. If one of the two that remain of three was rejoining, the other starts as the only member, and takes the rest in again.
If you abandon a majority, and their successors have other addresses, the member with the best log starts as the only one, after about 20 s.
If another member's disk was also lost or rolled back, the ledger may name a host that a guest has already left.
