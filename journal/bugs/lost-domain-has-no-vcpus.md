# A dead host's domains have 0 vCPUs
Cause: answers. State: fixed.

**Found by.** The checks of the fixes for release 0.3.0.
**How it showed.** `vm list` showed 0 vCPUs for them.
**What caused it.** A host's roster did not have that number.
**The fix.** It has. For an older roster, the list shows `?`.
**The test.** `LossesTest.ALostDomainKeepsItsSize`
