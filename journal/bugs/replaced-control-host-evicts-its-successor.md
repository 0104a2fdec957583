# A replaced control host and its successor remove each other from the store
Cause: store. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** A control host was replaced at another address, and the old machine was switched on again. The two took the seat from each other without end.
**What caused it.** A supervisor took any member of its name for its predecessor, and checked only its own `store.members`.
**The fix.** Each supervisor tells the others its `store.members`. None removes a namesake at another address while a supervisor that serves has that name elsewhere.
Likewise, a control host takes the coordinator's term at once only if that has its own address, and not merely its name.
**Its cost.** A successor waits, and says why, until the others' supervisors have been restarted with its address. The old machine's `gangway-control` needed [another fix](unfit-coordinator-keeps-its-office.md).
**The test.** `tests/defects/store/replaced_control_host_evicts_its_successor.py`; `ServiceTest.AControlHostTakesItsNamesakeForDeadOnlyAtItsOwnAddress`
