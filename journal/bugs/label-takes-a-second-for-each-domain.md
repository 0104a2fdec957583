# `vm label` takes a second for each domain
Cause: stalls. State: fixed.

**Found by.** A tester, whose command for 16 domains gave no answer in 10 s.
**How it showed.** In a lab on a busy machine, 16 domains took 15.9, 16.0 and 16.0 s.
**What caused it.** The coordinator waits until it lists the new label. It fetched the host's list only after the rack's leader had reported a change, which that does once a second.
**The fix.** It fetches the list at once. The same lab took 1.4, 1.1 and 0.9 s.
**The test.** `DomainsTest.ALabelIsListedWithoutAReportFromTheRacksLeader`
