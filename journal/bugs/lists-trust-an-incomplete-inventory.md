# Lists trust an inventory that is old or incomplete
Cause: answers. State: fixed.

**Found by.** The simulator, in 1 of 35,000 seeds, and a check of the promises, in 1 of 2,555 lists.
**How it showed.** A stopped domain was listed as running for 15 s. And seconds after all daemons had restarted, a list lacked three running domains, and named no host.
**What caused it.** In the first, the domain was destroyed inside a partition, and libvirtd failed before that healed. The host had forgotten the domain, so it reported no standstill, and the coordinator could fetch no newer list.
The second was found by reading, and not traced in that run. A daemon answers after a second, even if it has not described all its domains. Those are not listed, yet the host counted as up to date.
**The fix.** The domains of a host whose last answer was an error are `unknown`. A host is named as silent while it has a process of a domain that no list has.
**The test.** `DomainsTest.TheLastListOfAFailedLibvirtDoesNotSayWhatRuns` and `DomainsTest.AHostIsNamedUntilItHasDescribedAllThatItRuns`.
