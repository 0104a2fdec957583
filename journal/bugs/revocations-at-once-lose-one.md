# Two revocations at once lose one
Cause: answers. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** Of `gangway certs revoke` commands that ran in pairs, about 30% succeeded and were not in the list.
**What caused it.** Each read the list, and replaced it, with no lock.
**The fix.** They take turns, by a lock on `issued.txt`.
**The test.** `tests/unit/net/credentials_test.cc`, `RevocationsAtOnceAllReachTheList`
