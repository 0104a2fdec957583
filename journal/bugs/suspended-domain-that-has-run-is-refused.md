# A suspended domain that has run is refused as one that has not
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** With a shareable disk, `virsh resume` did not help.
**What caused it.** Whether QEMU's disks were active was guessed from its file locks, which some disks do not take.
**The fix.** QEMU is asked for its devices' permissions on their disks.
**The test.** `tests/defects/answers/suspended_domain_that_has_run_is_refused.py`
