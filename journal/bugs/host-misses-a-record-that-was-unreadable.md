# A daemon that starts while a record is unreadable never acts on that record
Cause: answers. State: fixed.

**Found by.** The simulator (`--domains --unreadable`), while a developer was mending another bug.
**How it showed.** `virsh migrate` took a domain away as its host's daemon died. The domain's record was unreadable when the daemon started again. After it had been mended, `gangway vm list` went on showing the domain as running on its old host, and its new host could not take it up.
**What caused it.** A daemon lists its guests when it starts. That list silently lacked the unreadable record, and nothing made the daemon ask again.
**The fix.** The list says that it is incomplete, and the daemon asks again until it is not.
**The cost.** While such a record is unreadable, its hosts each make one more call every 6 s or so.
**The test.** `MendedRecord.IsActedOnThoughItWasUnreadableWhenItsHostListedItsGuests`.
