# A move that overtakes the detachment of a port puts its instance in ERROR
Cause: meanwhile. State: fixed.

**Found by.** `tests/nova/operations.py`, in its case `preparing-nova-compute-dest`.
**How it showed.** A drain tried again just as the source began a detachment that had waited. Nova's scheduler did not find the port, and the conductor put the running instance in ERROR. A slow guest does the same without any fault. During a slow attachment of a volume, three preparations failed, and the drain gave up.
**What caused it.** The coordinator took an instance without a task for idle. Nova has no task for attaching or detaching.
**The fix.** The driver tells `gangwayd` which instances have orders, and these get no claim. An order that comes after the claim fails the migration, and the drain asks again. Refusing in the driver alone cannot suffice, since the scheduler comes first. The cost: one more local call each second, and a port's detachment waits up to a minute for a `gangwayd` that hangs.
**The test.** `NovaClaimsTest.IsNotOpenedWhileItsInstanceHasAnOrder`, three cases of `tests/nova/driver_cases.py`, `tests/defects/nova/move_puts_a_detaching_instance_in_error.py` and `tests/defects/nova/move_overtakes_an_attachment.py`
