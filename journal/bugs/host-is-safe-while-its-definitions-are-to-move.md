# A host is called safe while a later drain is to move its definitions
Cause: safe. State: fixed.

**Found by.** An independent review of drains.
**How it showed.** A finished drain still said "safe to switch off", although a second one with `--move-definitions` was open for that host.
**What caused it.** Only guests, and moves that had begun, counted against "safe".
**The fix.** Such an open drain counts too.
**The test.** `DomainsTest.AHostIsNotSafeWhileALaterDrainMayMoveItsDefinitions`
