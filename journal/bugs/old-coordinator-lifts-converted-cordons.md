# An old coordinator lets anybody lift a converted cordon
Cause: safe. State: fixed.

**Found by.** Reading [holds.md](../holds.md), which accepted it as a price.
**How it would show.** In mid-upgrade a new coordinator converts the cordons, and an old one is then elected. Anybody's `uncordon` opens a rack that a colleague is switching off.
**What caused it.** The conversion cleared the names that protocol 8 reads, and that release lets anybody lift a cordon without names. No record can keep it from being elected.
**The fix.** `ledger::apply()` keeps those names in step with the holds. If they differ, or an open roll is ahead of its hold, an old coordinator has been at work, and the next new one converts the record again.
**The test.** `OldHoldsTest.AnOldCoordinatorSeesWhoHoldsACordonAndWhatItChangesCounts`. It writes what the old release would, and does not run that release.
