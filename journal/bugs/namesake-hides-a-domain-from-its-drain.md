# A namesake with a chosen UUID hides a domain from its drain
Cause: hostile. State: fixed.

**Found by.** A developer, who tried a lead of an independent review of the guards.
**How it showed.** In an integration test, another host listed a domain with the same name and the same checksum of its UUID. The drain never moved the real one. It was not called safe.
**What caused it.** A unique name has only 32 bits of the UUID. A domain for which no name was free was left out of the index for good.
**The fix.** The index remembers such a domain, and gives it the name once its host is being drained. Until then `vm list` shows only one of the two.
**The test.** `DomainsTest.ANamesakeWithAChosenUuidHidesNoDomainFromItsDrain`
