# `image prune` deletes the image or the only live copy of a lost guest
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A guest that waited for its restore was rebooted. So was one whose destination was off before the commit.
**What caused it.** The record still said "running", and a named guest was not checked at all.
**The fix.** An image is pruned only if its host answers now, in the same boot, and the record says that the guest runs. A named prune is refused otherwise. A prune costs one more question to each host.
**The test.** `tests/integration/control/recovery_test.cc::RecoveryTest.PruningSparesAGuestThatMayBeDownEvenIfItIsNamed`, `tests/integration/control/uncommitted_moves_test.cc::UncommittedMovesTest.APruneKeepsTheSourcesInstanceIfTheDestinationHasJustGone`, `tests/defects/deleting/prune_deletes_the_image_of_a_lost_guest.py`
