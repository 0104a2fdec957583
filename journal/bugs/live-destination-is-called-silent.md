# `vm list` calls a live destination silent after its source is lost
Cause: answers. State: fixed.

**What caused it.** A host counts as silent while it has a process of a domain that no list explains. The empty QEMU of an aborted move was one, since the lost source no longer listed that domain.
**The fix.** A move that the host has lost explains it, until the host has settled it and has listed its domains again.
**The test.** `DomainsTest.TheEmptyCopyOfALostSourcesMoveIsNotSaidToRun`
