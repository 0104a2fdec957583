# A backup is obeyed if no host disputes it in time
Cause: doubled. State: fixed.

**Found by.** The documents listed it as not covered.
**How it showed.** Hosts that were off, wiped or cut off followed a restored store, and its "safe" was believed after 8 s.
**What caused it.** Only the hosts' marks told a backup from the right store.
**The fix.** The supervisors note each restore in the store, which then decides nothing until it is accepted. Directories that are put back, and an etcd of the user's own, still rest on the marks.
**The test.** `tests/integration/control/restored_store_test.cc`, `tests/e2e/test_store_restores.py`
