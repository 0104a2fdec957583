# A return takes a guest that `vm move` has brought home
Cause: answers. State: fixed.

**Found by.** An independent review of drains and rolls, from the code.
**How it showed.** `uncordon --return` of the place where the guest had only been parked took it there again.
**What caused it.** Only a return undid a drain's move in `trails()`.
**The fix.** A `vm move` into the place from which the guest was drained does so too.
**The test.** `ParkedGuestTest.OnceItIsHomeItStaysThereHoweverManyDrainsFollow`
