# libvirtd 9.0 crashes if the daemon dies as it opens a latch
Cause: arrival. State: fixed.

**Found by.** A developer, while mending [the copy that could be resumed](held-copy-is-resumed-while-its-daemon-is-down.md).
**How it showed.** The source's daemon was killed, and the latch's pipe was read as it would have read it. libvirtd crashed. The guests ran on.
**What caused it.** libvirtd 9.0 cannot hear of the end of a dump while the domain has no job, and the job ended with the daemon.
**The fix.** Each job in which a latch is opened has [a holder](command-succeeds-on-the-spare-copy.md), and so outlasts the daemon. It costs nothing more.
**The test.** `tests/e2e/test_latch.py::test_libvirtd_outlives_a_daemon_that_dies_as_it_opens_the_latch`
