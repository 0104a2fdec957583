# An `image prune` that is refused has already pruned some images
Cause: deleting. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2546386` first describes it.
**How it showed.** By reading. Over 30 guests were named, and a later one was not known to run. The command failed after it had pruned the first 30.
**What caused it.** Each guest was checked only in its own transaction.
**The fix.** All are checked first.
**The test.** `tests/integration/control/recovery_test.cc::APruneThatIsRefusedChangesNothing`
