# A return leaves out the guests of a forgotten host
Cause: answers. State: fixed.

**Found by.** An independent record of clients' requests.
**How it showed.** One host of a drained rack did not survive its maintenance, and was forgotten. `uncordon --return` said "Every guest is on r01", and exited with 0, while that host's guests stayed away.
**What caused it.** The return looked only for moves from the hosts that the rack has now.
**The fix.** Such a guest returns to any host of the drained rack. No record says in which rack a forgotten host stood, so after a drain of several racks it returns with the last of them, which need not be its own. A first version chose the first, and a test of the fix saw a guest enter a rack for that rack's return alone.
**The test.** `CoordinatorTest.TheGuestsOfAForgottenHostReturnToItsRack`.
