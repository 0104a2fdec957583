# `vm list` omits the domains of a host whose record is unreadable
Cause: answers. State: fixed.

**Found by.** The simulator, with `--administrators --unreadable`: 1 of 600 seeds at `80b558e1` (seed 20161).
**How it showed.** A host's record was unreadable twice in 15 s. Its running domain was not listed for all that time, and the host was not called silent.
**What caused it.** An unreadable record read as one without libvirt, so the inventory dropped the host's list. The silent hosts were then sought only among the readable records.
**The fix.** Such a host is silent, whichever rack is asked about. Its roster lists its domains as `unknown`.
**The test.** `DomainsTest.AHostWhoseRecordIsUnreadableIsCalledSilentAndItsDomainsStayListed`.
