# Nobody repairs a migration that fails in Nova's conductor
Cause: answers. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** After a restart of Neutron three running instances stayed in `ERROR`. After one of Placement a failed migration kept the source's allocation. After one of the conductor the instance stayed `MIGRATING`.
**What caused it.** No driver hears of such a migration, and the coordinator took `error` for agreement. Its repair of `ERROR` lasted only 45 s.
**The fix.** The coordinator keeps its record, and has a driver settle the migration, while that holds an allocation or if the conductor has not handed it over after two minutes. The driver repeats that repair for up to an hour.
**The test.** `NovaTest.AShareThatNovasConductorHasStrandedIsGivenBack`, `NovaRules.AMigrationWhoseConductorHasDiedIsFinished`, the last three of `tests/nova/repair_cases.py`, and `tests/defects/nova/killed_conductor_leaves_an_instance_migrating.py`.
**What it cost.** One call to Placement after each migration that the conductor refuses.
