# A restore shuts out a host that was reinstalled after the backup
Cause: store. State: fixed.

**Found by.** A review of the operator's tools.
**How it showed.** The host ran a guest, but could not register with the restored store, so it could not be drained. `host confirm-off` refused, since its address answered.
**What caused it.** The backup had the old machine, and a roster with domains. The reverse was wrong too: an empty roster from a backup let any machine take the name.
**The fix.** A roster from a backup counts as one with domains. A machine gets the name if it has the same address, and an administrator has accepted its dispute, which shows that it followed the lost store.
**Its cost.** A host that is reinstalled before the restored store has heard from it, or that has a new address, needs `host confirm-off` first.
**The test.** `ServiceTest.AfterARestoreOnlyTheMachineThatTheLostStoreKnewGetsAHostsName`.
