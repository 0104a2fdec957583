# Plans know neither soft server groups nor the filters of Nova's scheduler
Cause: answers. State: fixed.

**Found by.** A trial on a real cloud.
**How it showed.** A dry run named a host that the scheduler then refused. A drain could part the members of a soft affinity group.
**What caused it.** Gangway names each destination, so the scheduler only checks it, and does not weigh it. Nova's API neither lists the filters, nor asks the scheduler without starting a migration.
**The fix.** A dry run asks the scheduler through the source's driver, and plans follow soft groups. [The journal](../nova-scheduler.md) has the options.
**The test.** `NovaTest.ADryRunPlansOnlyForHostsThatTheSchedulerAccepts`, `NovaTest.PlansFollowSoftGroupsWhereThereIsRoom`, `PlacementTest.ASoftGroup*`, `tests/nova/driver_cases.py::test_the_scheduler_is_asked_without_a_claim`, and on a real cloud `tests/nova/scheduling.py`
