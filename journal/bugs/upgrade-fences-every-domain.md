# The upgrade from protocol 6 fences every domain
Cause: store. State: fixed.

**Found by.** An independent review of the store of `67402373`.
**How it showed.** Unless the coordinator's host was upgraded last, no domain could start or move afterwards.
**What caused it.** The new coordinator converted the records while old control daemons ran. One of those took over, and collected the new verdicts. The guard against this waited for a kind of error that `dial()` never throws.
**The fix.** The conversion waits until every control host answers in the new protocol. Mending only the error's kind would have taken a silent host for an upgraded one, although it may be rebooting into its old daemon. The cost: while old records exist, the API does not answer until a dead control host has been upgraded, replaced or removed.
**The test.** `OldDomainsTest.NothingIsConvertedUntilEveryControlHostAnswersInThisProtocol`, and `tests/e2e/upgrade_orders.py` with the real releases
