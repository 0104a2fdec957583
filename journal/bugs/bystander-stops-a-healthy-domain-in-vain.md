# A bystander's stall stops a healthy domain in vain
Cause: paused. State: fixed.

**Found by.** The drain of 1,280 domains, in which a tenth of the pauses were cancelled.
**How it showed.** A host that had no part in a move stalled for about a second in each pause. The domain was stopped three times, and left behind.
**What caused it.** A pause claimed its last pages at every host of the destination rack, and asked them all whenever a holder lacked a page.
**The fix.** A pause [bypasses a late server](../bypass.md), and asks all hosts only after a failure. It still waits if two stall at once, for the holder of a page that it needs, and in a rack of two.
**The test.** `Simulator.StalledBystander`. `Simulator.BypassRaces` and `BypassTest` check that no page crosses twice.
