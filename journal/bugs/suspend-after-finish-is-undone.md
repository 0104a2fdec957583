# A destination's next daemon resumes a domain that others have resumed and suspended
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the fixes for a daemon's death in a domain's handover.
**How it showed.** The destination's daemon died just after Finish. An administrator resumed the domain, and it was later suspended on purpose. The next daemon resumed it.
**What caused it.** The hold was still there, and libvirt gives the pause after Finish the same reason as a user's.
**The first fix.** After Finish the daemon noted how long QEMU's processors had run, and resumed the domain unless they had run for 10 ms more. That still lost a suspension after a shorter run, or after a death during Finish.
**The fix.** That time is noted before Finish. And the next daemon resumes the domain only if its memory still has the root that was sent. In doubt it stays paused, and an event says so ([move-file.md](../move-file.md)).
**What it costs.** The pause reads a file of `/proc` for each of QEMU's threads. After such a death, the next daemon hashes the domain's memory before it resumes it.
**The test.** `tests/e2e/test_domain_move_files.py`; for the death during Finish, `tests/defects/meanwhile/suspend_is_undone_after_a_death_in_finish.py`
