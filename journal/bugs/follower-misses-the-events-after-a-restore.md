# A client that follows the events misses those after a restore
Cause: answers. State: fixed.

**Found by.** An independent review, by reading.
**How it showed.** `GET /v1/events?after=N` gave nothing after a backup had been accepted.
**What caused it.** The numbers went on from the backup's last event.
**The fix.** When a store is accepted after a loss, they jump to the time in hundredths of a second. A follower still misses events from between the restore and its acceptance.
**The test.** `AcceptedStoreTest.AFollowerOfTheLostStoresEventsGetsTheNewOnes`
