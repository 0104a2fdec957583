# An unreadable record of a roll frees its rack
Cause: safe. State: fixed.

**Found by.** An independent review of the design.
**How it showed.** While a roll's command ran, its record was damaged. A colleague's `uncordon r01 --return` exited with 0, and brought a guest back.
**What caused it.** `Table::all()` left unreadable records out, so no roll seemed to hold the rack.
**The fix.** [Tables are strict](../strict-tables.md). Nobody lifts a roll's cordon while a roll that may have it is unreadable, and a control host there counts as gone.
**The test.** `AnUnreadableRollKeepsItsRackAndHoldsUpNoOther` in `tests/integration/control/places_test.cc`
