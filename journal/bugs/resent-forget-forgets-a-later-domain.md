# A resent `vm forget` forgets a later domain of the same name
Cause: answers. State: fixed.

**Found by.** A review.
**How it showed.** The reply to `vm forget web` was lost. A domain named `web` went down before the request was sent again, and left the list and the alert.
**What caused it.** The request had no id, and went by names.
**The fix.** It has a `request_id`, under which the UUIDs that it meant are stored first. A repeat ends only their losses from before that write.
**The test.** `ResentForgetTest.ItLeavesALaterLossInTheList`
