# A second machine takes the name of a host that runs domains
Cause: safe. State: fixed.

**Found by.** An independent record of clients' requests.
**How it showed.** A host's daemon was down, and another machine was set up under its name. Gangway said that the host had rebooted, listed its running domain as stopped, and called it safe to switch off.
**What caused it.** The check of a successor looked for guests in the ledger, which has no record of a domain at rest.
**The fix.** It reads the host's roster too, and the moves of open drains, which a roster lacks. A host that last ran domains keeps its name until it is confirmed off.
**Its cost.** A host that is reinstalled without a drain needs `gangway host confirm-off` before it can register.
**The test.** `ServiceTest.AnotherMachineDoesNotGetTheNameOfAHostWhoseDomainsAreAtRest`.
