# A drain refuses for good a domain that `virsh migrate` has paused
Cause: meanwhile. State: fixed.

**Found by.** The independent tester who made the sixth check of the promises. Another independent tester found it too.
**How it showed.** A drain met a domain in the pause of a `virsh migrate` inside the rack. It said that the domain had arrived suspended, never tried again, and ended as not safe.
**What caused it.** QEMU gives up its disks in that pause, just as it has in a domain that arrived suspended.
**The fix.** While libvirt has a job for the domain, that state only fails the attempt.
**The test.** `tests/defects/meanwhile/anothers_migration_is_taken_for_a_lasting_obstacle.py`
