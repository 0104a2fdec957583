# A dead host's domains vanish from every list once it is confirmed off
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** After `host confirm-off` no list, event or alert named the host's domains. Nor did any name a domain that `vm settle` had left shut off.
**What caused it.** Outside a drain, only the coordinator's copy of the inventory knew them, and that goes with the host's boot and with the coordinator's term.
**The fix.** Each host has a stored [roster](../rosters.md).
**The test.** `tests/integration/control/losses_test.cc`, from `ADeadHostsDomainStaysListedUntilItRunsAgain` on.
