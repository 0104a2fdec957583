# An older store restarts a running guest on a host with an empty disk
Cause: doubled. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** The simulator's seed 992: a backup of the store was put in place while the old host of all its guests came back with an empty disk. That host booted a guest that ran elsewhere.

**What caused it.** Such a host is told nothing while a newly found store is on probation. Probation lasted only while some guest's record was older than the store's opening. Since lost guests are marked `stopped` at once, all records could be rewritten within it.

**The fix.** A control host notes whether the store had guests when it loaded it, and probation then runs its full time.

**The test.** `tests/integration/ledger/service_test.cc`, `ProbationOutlastsTheRewritingOfEveryGuest`
