# A store whose directories were put back is obeyed
Cause: safe. State: fixed.

**Found by.** A developer, by reading.
**How it showed.** All three members' directories were put back from a time when a rack was drained and off. No host could reach the control hosts. That rack was called safe while it ran a guest.
**What caused it.** Only the hosts' marks show such a store's age, and the store waits 8 s for them.
**What was tried.** Each of these is kept, and closes a part: [marks and disputes](../wrong-store.md), [seals](../store-rejoin.md#every-case), and [the note of a restore, probation and guarded writes](../restored-store.md).
**The fix.** The case cannot be told from a plain loss of power, so "safe" is withheld after both. A supervisor that the recovery leader has started writes `/gangway/former/restarted`, in a new era, while the store is still on probation.
An older `--stays-off` then no longer counts. A silent host without libvirt, whose guests only the ledger knows, must have been live in this coordinator's term, or be confirmed off again.
The control daemons could find such a gap without supervisors, by the heartbeats' times or by handing on who has watched the store since when. The first depends on clocks, and the second would be a new protocol. Neither was built, so a site's own etcd is not covered.
**What remains.** Hosts whose marks are no later than the copy still obey that store. Only to ask for `store accept` after every blackout would close that, and then no guest in a handover would resume without an administrator.

Two changes would narrow it. Neither was built:

- One dispute could hold the store back, and not two. Then one hostile host could stop all moves.
- A control daemon that runs through the exchange sees the store go back, and could note a restore. But it sees the same when the right store returns after a wrong one, and the acceptance would then drop true verdicts.

**The test.** `RestoredStoreTest.ASilentHostIsNotSafeByWhatWasSaidBeforeAllMembersRestarted`, `Supervisor.NotesARestartOnlyIfAllMembersWereDownTogether`, and `tests/defects/store/store_that_was_put_back_is_obeyed.py`
