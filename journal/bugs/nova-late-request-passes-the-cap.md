# Nova migrates an instance by itself if it acts late on Gangway's request
Cause: cap. State: fixed.

**Found by.** An independent review of the connector, by reading.
**How it showed.** Nova's database hung for a minute. The request then became one of Nova's own migrations, although the move had been cancelled.
**What caused it.** Only the claim said whose a migration was, and the coordinator releases that 30 s after a request has timed out. No longer wait would be enough.
**The fix.** The request itself says so. Nova passes `X-OpenStack-Request-ID` on to nova-compute, and Gangway's ids have one prefix. The driver fails such a migration unless a claim binds it.
**The test.** `tests/defects/nova/late_request_passes_the_cap.py`, `test_gangways_request_never_becomes_novas_own_migration`, and `NovaClient.MarksItsRequestsForTheDriver`
