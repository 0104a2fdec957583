# A return leaves out the guests of a forgotten host
Cause: answers. State: fixed.

**Found by.** An independent record of clients' requests.
**How it showed.** One host of a drained rack did not survive its maintenance, and was forgotten. `uncordon --return` said "Every guest is on r01", and exited with 0, while that host's guests stayed away.
**What caused it.** The return looked only for moves from the hosts that the rack has now.
**The fix.** Such a guest returns to any host of the drained rack. No record says in which rack a forgotten host stood, so after a drain of several racks the return names such a guest as left behind, and exits with 3.
**What failed.** Guessing the first of those racks, and then the last. A test of the fix saw each guess put a guest into the wrong rack.
**The tests.** `CoordinatorTest.TheGuestsOfAForgottenHostReturnToItsRack` and `AReturnNamesTheGuestOfAForgottenHostOfOneOfSeveralRacks`.
