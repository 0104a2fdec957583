# An upgrade makes an open drain forget a domain that went down
Cause: answers. State: fixed.

**Found by.** A review of the operator's tools.
**How it showed.** A drain of protocol 8 had named a domain as down. After the upgrade it named none and exited with 0, and `vm list` lacked the domain.
**What caused it.** The coordinator took that release's rosters, one for each drain and host, for those of forgotten hosts, and erased them.
**The fix.** A host that has no roster of its own begins with those, [as outdated ones](../rosters.md#after-a-restore-or-an-upgrade). They stay until their drain has ended.
**The test.** `LossesTest.ADrainOfProtocol8KeepsItsLosses`, which needs no old program.
