# The rollback of an earlier migration acts on a later one, and on its disks
Cause: deleting. State: fixed.

**Found by.** An independent review of the design, by reading.
**How it showed.** On a cloud, an old rollback that came after a later handover deleted the active binding of the running guest. The disks survived that run. By reading, they would not have in a later migration of Nova's own.
**What caused it.** The gate let a rollback pass until Nova named this host, which is after the handover. Only the note of Gangway's folder stood before the disks, and a later migration of Nova's own has none. Nobody asked `gangwayd`, and some looks at files took an error for absence.
**The fix.** The gate drops it. The driver checks again just before Nova deletes, asks `gangwayd`, and deletes nothing without an answer. Every other deletion of a folder in which Gangway has a part asks too, unless the instance is being deleted.
**The test.** `test_novas_own_rollback_deletes_nothing_that_may_be_in_use` and its neighbours in `tests/nova/folder_cases.py`; `tests/nova/late_messages.py` on a cloud.
**What it cost.** If Nova's own migration with local disks fails while the destination's `gangwayd` or the store is down, that host refuses the instance until they are back. A sweep then removes the folder (`tests/nova/leftover_cases.py`).
