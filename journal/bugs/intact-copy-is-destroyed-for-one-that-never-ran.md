# The source's whole copy is destroyed for a domain that never ran elsewhere
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The destination's daemon and its new QEMU both died just after the handover. The domain ended up shut off, with no event, and the drain exited with 0.
**What caused it.** Only the daemon that had received the domain knew that it had not run.
**The fix.** That is now noted in `run_dir` (`move/arrival_note.h`), and withdrawn just before the first resume. Only that note, in the same boot, sends a guest back. It costs three small writes to a tmpfs in the pause.
After Finish the note alone is [not enough](stale-copy-resumes-while-libvirtd-is-down.md).
**The test.** `tests/e2e/test_domain_arrivals.py::test_a_domain_that_never_ran_goes_back_though_its_destinations_daemon_died`, `tests/unit/move/exploration_test.cc` and `gangway-sim --domains`.
