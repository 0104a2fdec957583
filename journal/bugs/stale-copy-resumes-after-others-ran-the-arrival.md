# The source's copy is resumed after an administrator has run the arrived one
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `694318c` first describes it.
**How it showed.** The destination's daemon died during Finish. An administrator resumed the paused domain, and it ended before the daemon was back. The daemon then reported that it had never run, and the source's copy went on with disks that had changed.
**What caused it.** The note of arrival says only that Gangway has not resumed the domain. After Finish, anybody can.
**The fix.** libvirt's hook notes an arriving copy that ends after its migration job has (`DomainNotes::was_resumable`). It may have run, so it is rebooted.
A first version did not ask whether Finish had been called, and took libvirt's own destroy before it for such an end; `test_libvirt_faults.py` showed that. It costs a reboot if that copy had not run after all. [The hook's silence](stale-copy-resumes-while-libvirtd-is-down.md) was a second bug.
**The test.** `tests/e2e/test_domain_arrivals.py::test_a_domain_that_others_ran_while_its_daemon_was_down_does_not_go_back`
