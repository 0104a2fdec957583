# `vm move` exits with 0 although a guest is not there
Cause: answers. State: fixed.

**Found by.** The independent check of the record of release 0.2.0.
**How it showed.** While a slower guest still moved, a colleague moved the first away again, or its owner stopped it. The command said "Every guest is on r02". So did a later `drains watch`.
**What caused it.** A guest whose move had committed was not looked at again.
**The fix.** [One fresh look](../exit-statuses.md) at every guest decides the result, and each later answer.
**The test.** `tests/defects/routes/vm_move_exits_0_though_a_guest_is_not_there.py`, and `tests/integration/control/sightings_test.cc`
