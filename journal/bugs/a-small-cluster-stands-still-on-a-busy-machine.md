# A test's small cluster stands still on a busy machine
Cause: chance. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** In a test of `LargeOffers`, the rack's leader found itself slow and resigned, and the move stood still until the test gave up.
**What caused it.** The hosts of a `SmallCluster` share one process, so their gauges compared the machine's load at different moments. A new leader
learns of the drains from the coordinator, which tells it at once; `SmallCluster` tells it only with an order. Once told, the same move commits.
**The fix.** Those hosts have scripted gauges, and only one that a test names is slow. The daemon behaves as before.
**The test.** `tests/integration/agent/large_offer_test.cc::ArriveThoughASlowHostGivesUpTheRackAndItsMirroringAmongDamagedDisks`
