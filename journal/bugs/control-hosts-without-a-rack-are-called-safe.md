# A rack is called safe although control hosts that name no rack may all be in it
Cause: safe. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1e4d972` first describes it.
**How it showed.** With `rack` unset, as it is after an upgrade, any one rack was safe to switch off, even if the only control daemon might stand there.
**What caused it.** Such control hosts were assumed to stand in different racks, and a single one nowhere.
**The fix.** They may all be in any drained rack. So no whole rack can be drained until most control hosts have their `rack`, and the refusal says so.
**The test.** `tests/integration/control/store_quorum_test.cc`, `AMemberThatNamesNoRackMayBeInAny` and `TheLastControlDaemonMayBeInAnyRackIfItNamesNone`
