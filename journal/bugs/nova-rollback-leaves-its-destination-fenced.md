# Nova's rollback leaves a failed move's destination fenced
Cause: meanwhile. State: fixed.

**Found by.** The campaign of faults on a real cloud, with libvirt 11.3.
**How it showed.** The destination's libvirtd died in the pause. That host kept its move file, logged "the ledger does not know its move" for ever, and refused the instance.
**What caused it.** Nova rolled back before `gangwayd` had tidied up, and detached the volume from the move's definition. `gangwayd` keeps a definition that others have changed.
**The fix.** The driver only disconnects a volume of an instance that is another host's.
**The test.** `test_a_rollback_does_not_edit_the_definition_that_a_move_has_brought`, and the faults at the destination in `tests/nova/faults.py`
