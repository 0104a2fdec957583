# Two members with damage in different records stop every load
Cause: store. State: fixed.

**Found by.** An independent review of the fixes to the store suspected it, and a developer reproduced it with made-up pages.
**How it showed.** Two of three members each had a flipped bit in the revision of another record. The load failed, although two members agreed on every record.
**What caused it.** [A fix](damaged-member-leaves-stale-records.md) compared whole pages, and no checksum covers a revision.
**The fix.** If no two pages are the same, each record is taken from two members that agree on it, or left out if two lack it. If any record is in doubt, the load fails as before.
**Its cost.** Such a page takes 5 s.
**The test.** `Etcd.ALoadTakesEachRecordFromTwoMembersIfNoTwoPagesAreTheSame`
