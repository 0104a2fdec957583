# A dry run during a drain lists a move from a host to itself
Cause: answers. State: fixed.

**Found by.** A tester, once. The cause was found by reading.
**How it showed.** The plan had a guest that the open drain had just moved.
**What caused it.** A plan chose its guests, waited for its turn, and then read where each was.
**The fix.** After that wait it leaves out those that have left.
**The test.** `DomainDrainsTest.APlanLeavesOutAGuestThatHasMovedWhileItWaited`
