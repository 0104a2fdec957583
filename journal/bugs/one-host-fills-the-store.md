# One host fills the store
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A host rewrote a definition at 5 MB/s until etcd, with a lowered quota, took no more writes. It also made 2,400 lasting records in 35 s, by reporting its domains dead.
**What caused it.** Nothing limited a host's rate of writes, and a record that had been given to another host no longer counted against its limit.
**The fix.** Each control host lets a host write 24 MiB at once, and then 32 KiB a second (`ledger/server/write_shares.h`). The steps of a move are never held back. A reported death moves no record.
A host that is over its share waits, also for its rack's elections. The alarm `NOSPACE` is still cleared by hand.
**The test.** `tests/integration/ledger/service_test.cc::AHostsWritesUseUpItsOwnShareAndNoOther`
