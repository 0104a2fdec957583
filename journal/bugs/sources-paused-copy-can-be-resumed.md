# After its daemon restarts, a source's paused copy can be resumed
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With all daemons running, `virsh resume` on the source started a second copy.
**What caused it.** Only the move's job kept others out, and that ended with the old daemon.
**The fix.** The daemon looks once a second whether a held copy has a job, and begins another if not (`guest/libvirt/migration/keeper.h`). That needs no store. For that second, and while the daemon is down, [QEMU itself refuses](held-copy-is-resumed-while-its-daemon-is-down.md). The destination's copy keeps its job until the handover.
**The test.** `tests/e2e/test_domain_arrivals.py::test_nobody_can_resume_the_sources_copy_after_a_restart`
