# A spare copy is destroyed, and not confirmed, if libvirtd is slow
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** The source's libvirtd hung in Confirm. The daemon began another job, met "another migration job is already running", and destroyed the copy, with which libvirt tries to take the disks from the guest.
**What caused it.** That answer was taken for a refusal, although the job was Gangway's own.
**The fix.** The daemon waits and tries again. The paused copy stays for that long.
**The test.** `tests/e2e/test_latch.py::test_a_spare_copy_is_not_destroyed_because_its_confirm_is_late`
