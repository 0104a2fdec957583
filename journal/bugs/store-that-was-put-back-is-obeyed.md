# A store whose directories were put back is obeyed
Cause: safe. State: open.

**Found by.** A developer, by reading.
**How it showed.** All three members' directories were put back from a time when a rack was drained and off. No host could reach the control hosts. That rack was called safe while it ran a guest.
**What caused it.** Only the hosts' marks show such a store's age, and the store waits 8 s for them.
**What was tried.** Each of these is kept, and closes a part: [marks and disputes](../wrong-store.md), [seals](../store-rejoin.md#every-case), and [the note of a restore, probation and guarded writes](../restored-store.md).
**The fix.** None is possible for the script's case. Every machine that answers has the disk that it would have after a plain loss of power, and the rack's host was confirmed to stay off. After a plain loss, "safe" is right.
Only to ask for `store accept` after every blackout would close it, and then no guest in a handover would resume without an administrator. The same holds for a site's own etcd, and for hosts whose marks are no later than the copy.

Two changes would narrow it. Neither was built:

- One dispute could hold the store back, and not two. Then one hostile host could stop all moves.
- A control daemon that runs through the exchange sees the store go back, and could note a restore. But it sees the same when the right store returns after a wrong one, and the acceptance would then drop true verdicts.

**The test.** `tests/defects/store/store_that_was_put_back_is_obeyed.py`
