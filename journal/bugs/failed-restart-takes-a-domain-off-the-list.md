# A failed restart takes a dead host's domain off the list
Cause: down. State: fixed.

**Found by.** A review of the operator's tools.
**How it showed.** The domain was defined on a host where it could not start, and undefined there. It left `vm list` and the alert, although it was still down.
**What caused it.** An undefine on any host ended the loss.
**The fix.** Only one on a host that has lost the domain does.
**The test.** `LossesTest.ADomainThatIsDownStaysListedWhenAnotherHostUndefinesItsCopy`. The earlier test of an undefine asserted this very bug, and now undefines the domain on its own host.
