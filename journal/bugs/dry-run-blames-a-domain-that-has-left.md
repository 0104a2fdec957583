# The dry run says that a domain which has left was never taken up
Cause: answers. State: gone with its feature.

**Found by.** An independent review of [the comparison of whole base images](dry-run-misses-a-difference-outside-the-sample.md), which caused it.
**How it showed.** A domain was removed while the dry run waited for another's base image to be read. The dry run exited with 3, and said that the host ran a domain "which has not been taken up".
**What caused it.** libvirt's list of domains was from before that wait of up to 10 s, and was compared with the ledger after it.
**The fix.** The obstacles are worked out as soon as the hosts have answered, before the plan is made.
**Its cost.** An obstacle that arises during the wait is not named. A domain that leaves while the hosts are still answering can be blamed as before, and a repeat is then right.
**The test.** `CopyComparisonTest.ADomainThatLeavesDuringTheReadingIsNoObstacle`, and `DomainsTest.ADryRunDoesNotBlameADomainThatLeavesWhileHostsAnswer`
**How it ended.** The store no longer mirrors the domains, so there is nothing to compare a host's list with.
