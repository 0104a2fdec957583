# Two control hosts that were replaced start a second store
Cause: store. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** Two of three members were abandoned and replaced at other addresses. Both old machines were later switched on, and the survivor came back with an empty disk. Two stores then accepted writes.
**What caused it.** Supervisors obey the leader of a recovery by its name, and an old machine still had that name.
**The fix.** A supervisor leads no recovery if another has it at a different address. So after a blackout the store waits until `store.members` agrees on the first member's address.
**The test.** `tests/defects/store/replaced_machines_start_a_second_store.py`
