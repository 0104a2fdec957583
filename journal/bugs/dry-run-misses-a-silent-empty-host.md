# The dry run and the doctor miss a silent host that has no guest
Cause: answers. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** With the daemon of one empty libvirt host down, the dry run exited with 0, and the doctor said that a drain would work. The drain waited a minute, and ended as not safe.
**What caused it.** The dry run named a silent host only through its guests. The drain needs each libvirt's answer, or proof that its host is off.
**The fix.** The dry run gathers the same evidence about libvirt as the drain, and asks the same rule.
**Its cost.** A dry run calls the power probe for each silent host of its places.
**The test.** `MissingAnswersTest.ADryRunNamesASilentHostWithoutGuestsUntilItIsKnownToBeOff`
