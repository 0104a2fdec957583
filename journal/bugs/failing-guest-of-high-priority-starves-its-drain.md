# A guest with a priority, whose attempts fail, keeps all others from moving
Cause: stalls. State: fixed.

**Found by.** An independent record of clients' requests, with an open `virsh blockcopy` on that guest.
**How it showed.** That guest was tried 39 times and three sound ones never. The drain gave up after two minutes.
**What caused it.** Lower ranks wait up to 10 s for a higher one to begin sending. Each attempt started that time anew.
**The fix.** After two failed attempts, a guest holds others back only while it really sends.
**The test.** `SchedulerTest.AHigherRankWhoseAttemptsKeepFailingHoldsNobodyUp`.
