# The supervisors erase a store that was restored from a backup
Cause: store. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** After `etcdctl snapshot restore` on all members, they deleted the three databases and founded an empty store.
**What caused it.** A restored log has term 1, which counted as no history.
**The fix.** No store is founded over a directory with records. If all members are restored they start, and otherwise they wait and say why.
docs/store.md has the steps.
**The test.** `tests/e2e/test_store_backup.py`, `tests/unit/etcd/recovery_plan_test.cc::NeverFoundsAStoreOverData`
