# While a fourth member is being added, one old disk loses a confirmed write
Cause: store. State: fixed.

**Found by.** An independent review of the store with more than three members.
**How it showed.** A fourth name was in `store.members`, and had not yet joined. One member was down while a group was set. After a blackout another returned with an old disk, and the third started 3 s late. The group was gone.
**What caused it.** `plan_recovery()` takes the number of voters from `store.members`. It started two laggards, as a minority of four. But etcd had three voters, so those two elected a leader.
**The fix.** Each supervisor notes the voters that its member knows. Members that lag are never started as a majority of those.
**The test.** `tests/unit/etcd/recovery_plan_test.cc`, `tests/defects/store/store_that_is_being_enlarged_loses_a_write.py`
