# A DIMM that is unplugged in the last rounds hangs the move
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The move never came to its pause, and libvirt's XML kept a DIMM that had gone.
**What caused it.** libvirt gave up QEMU's event after waiting 30 s for the job. The wait for the pause had no limit.
**The fix.** The unplugging of any device cancels the job at once. QEMU has a minute to come to its pause, and a second for each 32 MiB.
**The test.** `tests/e2e/test_domain_events.py::test_libvirt_can_act_on_what_a_guest_does_in_its_last_rounds`
