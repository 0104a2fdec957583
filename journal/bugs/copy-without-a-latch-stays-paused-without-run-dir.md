# An arrived domain stays paused if its daemon dies in the pause and `run_dir` is emptied
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** The destination's daemon died between Finish and the resume, and `run_dir` was emptied. The domain was taken up as a suspended one. It is whole, and `virsh resume` runs it.
**What caused it.** Only `run_dir` says that the guest was running. Without it, the pause cannot be told from a user's.
A source's copy is found by [the latch](held-copy-is-resumed-while-its-daemon-is-down.md). The destination's has none, and neither has a source's in its quiet stop.
**The fix.** Each hold has a copy in `/run/libvirt/gangway`, which lasts as long as libvirt's own state of the domain. It names the instance and its process, so it never resumes a domain that was started again.
The next daemon restores the hold from it, if the ledger or this host's note names that instance. It costs one small file, without a sync, for each write of a hold.
**The test.** `tests/defects/arrival/arrived_copy_stays_paused_without_run_dir.py`, and `tests/e2e/test_held_copies.py::test_a_quiet_stop_ends_though_run_dir_was_emptied`
