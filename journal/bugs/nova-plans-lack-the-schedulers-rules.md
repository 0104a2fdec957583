# Plans know neither soft server groups nor the filters of Nova's scheduler
Cause: answers. State: open.

**Found by.** A trial on a real cloud.
**How it showed.** A dry run names a host that the scheduler then refuses. A drain may part the members of a soft affinity group.
**What caused it.** Gangway names each destination, so the scheduler only checks it, and does not weigh it.
**What was tried.** Plans [keep to traits, and learn from refusals](nova-refusals-stall-a-drain.md).
**Why it is open.** The filters are in the scheduler's own configuration. Nova's API neither lists them, nor asks the scheduler without starting a migration. Soft groups would need preferences in the planner, which is a new feature, and was not attempted.
**The test.** `NovaTest.KnownIssue*`
