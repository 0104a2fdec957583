# An unshelving hangs on a host that a move had prepared in vain
Cause: down. State: fixed.

**Found by.** `tests/nova/operations.py`, in its case `preparing-gangwayd-dest`.
**How it showed.** The instance was still spawning after four minutes.
**What caused it.** With a shared instances' folder, Nova's rollback leaves the ports plugged at the destination. Neutron's agent there reported the port as soon as the unshelving had bound it. Nova began to wait for that report 0.4 s later.
**The fix.** The host unplugs the instance's ports before it unshelves it, as it does before a preparation. An evacuation or a cold migration to such a host was not tried.
**The test.** That case, and `test_an_unshelving_first_unplugs_what_a_rollback_has_left`.
