# A drain stalls where Nova accepts few hosts
Cause: stalls. State: fixed.

**Found by.** A trial on a real cloud.
**How it showed.** Each refusal took seconds, and a drain gives up after two minutes. With one fitting host of 12, the test needed nine attempts.
**What caused it.** Plans knew nothing of traits and aggregates, and tried host after host.
**The fix.** Plans keep to a flavor's traits. A refusal counts against all hosts with the same aggregates and traits, and the scheduler's first refusal of a host counts as progress. A guest still has about 50 attempts.
**The test.** `NovaTest.PlansKeepToTheTraitsOfAFlavor` and `NovaTest.ARefusalCountsForAllHosts*`
