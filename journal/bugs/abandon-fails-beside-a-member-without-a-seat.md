# `--abandon` does not start the store while another member has given up its seat
Cause: store. State: fixed.

**Found by.** `Supervisor/OneFault`, in which one member reboots and another is lost for good.
**How it showed.** The two that were left were started with `--abandon`, and the store never served. etcd ended again and again on the rebooted member, and the log called its disk damaged.
**What caused it.** A member that rejoins first has its old seat removed, and only then replaces its log. In between, its own log is still a voter's. The plan counted on that vote, which etcd no longer had, so it did not see that one of two voters was left.
**The fix.** A halted member also reports the removals in its log since the last promotion. If the best log has removed another member's id, that member counts as rejoining.
At first only a committed removal counted. The same test then showed that the store served for a moment, which ended the `--abandon`, and stopped again as it committed the removal.
With an even number of members nothing is marked, since the plan would start too few to commit it.
**The test.** `Supervisor.AMemberIsAbandonedWhileAnotherHasGivenUpItsSeat`, and `Revival.OnlyTheBestLogOfAnotherMemberShowsThatOneHasGivenUpItsSeat`
