# An event that is written late is missed by a follower
Cause: answers. State: fixed.

**Found by.** An independent review of the clients and the operator's tools.
**How it showed.** The write of a `down` event was held up for over 3 s. It then appeared among events that had been listed, where `after=LAST` never finds it.
**What caused it.** An event [counted as being written](follower-misses-events.md) only until the coordinator gave up waiting. Nothing voided its write.
**The fix.** Each write with an event expects the fence, as an administrator's changes do. If one got no answer, a list of events first raises the fence. An event that is written on its own is repeated, under a new number, until it is in the store.
**Its cost.** After a write without an answer, a list of events needs one write to the store, and other writes that are under way are tried again. So the list fails for as long as the store answers reads and refuses writes, as at etcd's quota.
**The test.** `tests/defects/answers/late_event_is_missed_by_a_follower.py`
