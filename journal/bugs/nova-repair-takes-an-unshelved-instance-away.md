# The driver's repair takes an unshelved instance away from its host
Cause: deleting. State: open.

**Found by.** An independent review of `8446fa29` on a real cloud.
**How it showed.** With no fault, an instance was shelved just after a move, and unshelved on its source. Nova then had it on the destination, which had no such guest, and its port had no binding.
**What caused it.** The repair waits for the shelving. `Records.settle` knows a later order only by its migration, and an unshelving has none.
**The fix.** None yet.
**The test.** `tests/defects/nova/repair_takes_an_unshelved_instance_away.py`
