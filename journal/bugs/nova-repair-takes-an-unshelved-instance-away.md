# The driver's repair takes an unshelved instance away from its host
Cause: deleting. State: fixed.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** With no fault, an instance was shelved just after a move, and unshelved on its source. Nova then had it on the destination, which had no such guest, and its port had no binding.
**What caused it.** The repair waits for the shelving. `Records.settle` knows a later order only by its migration, and an unshelving has none.
**The fix.** An instance that was launched after the migration began is at home wherever Nova has it.
**The test.** `tests/defects/nova/repair_takes_an_unshelved_instance_away.py`, and `test_a_late_repair_leaves_an_instance_that_was_unshelved_on_its_source`
