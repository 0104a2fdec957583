# A drain turns a disk's error into a user's suspension
Cause: answers. State: fixed.

**Found by.** The independent tester who made the seventh check of the promises.
**How it showed.** A domain that an error of its disk had paused was drained. It was then listed as suspended by its user, and the alert for it cleared.
**What caused it.** libvirt's reason for a pause does not migrate.
**The fix.** Such a domain is refused, as a crashed one is. The cost is that its host cannot be drained until the error has been mended and the domain resumed, or until you move it with `virsh migrate`.
**The test.** `tests/defects/answers/disk_error_becomes_a_suspension.py`
