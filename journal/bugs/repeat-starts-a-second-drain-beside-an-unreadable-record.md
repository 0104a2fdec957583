# A repeated request starts a second drain while a record is unreadable
Cause: answers. State: fixed.

**Found by.** The simulator's administrators, with unreadable records.
**How it showed.** A request had joined a drain, and its reply was lost. Its repeat got another drain.
**What caused it.** The id of a request that joined was kept only in an event. The search skipped an unreadable event, and an event whose drain was unreadable.
**The fix.** [One table](../holds.md#request-ids) has the ids, and a repeat is refused while its record or its drain is unreadable. A new request for the places of an unreadable open drain is refused too.
**The test.** `RequestIdTest.StartsNoSecondDrainWhicheverRecordIsUnreadable`, `PlacesTest.AnUnreadableOpenDrainKeepsItsCordon` and `Simulator.Administrators.Unreadable`
