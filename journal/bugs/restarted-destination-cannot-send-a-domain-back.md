# A destination whose daemon has restarted cannot send back a domain that will not resume
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `157e594` first describes it.
**How it showed.** A lock on a disk made the resume fail. If the daemon had died just after Finish, the domain stayed paused as `arriving`. If it died while it ended the refused copy, the domain was rebooted, although its source had it whole.
**What caused it.** Only the first daemon knew that the domain had never run.
**The fix.** After a refusal the daemon closes [the latch](held-copy-is-resumed-while-its-daemon-is-down.md), and then notes that the domain never ran and never will.
A restarted daemon first reads all of its memory, since others may have run and suspended it. If that has the root that was sent, the domain goes back. If not, as when a device has written to it, the resume is repeated as before.
**The test.** `tests/e2e/test_held_copies.py::test_a_domain_that_a_restarted_daemon_cannot_resume_goes_back`, and `::test_a_refused_domain_goes_back_though_its_daemon_dies_as_it_is_ended`
