# A source's paused copy stays for ever if `run_dir` is emptied
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `157e594` first describes it.
**How it showed.** The source's daemon was killed after it had sent the root, and `run_dir` was emptied. After an abort the domain stayed paused. After a commit the stale copy was never ended.
**What caused it.** Only a file in `run_dir` said that Gangway had paused it.
**The fix.** [The latch](held-copy-is-resumed-while-its-daemon-is-down.md) says so too, and whether the guest was running. The daemon takes such a copy back under the instance that its note names, and the ledger decides as usual.
A copy that had no latch yet, or is the destination's, is taken up as an ordinary paused domain, and [needs `virsh resume`](copy-without-a-latch-stays-paused-without-run-dir.md). That takes the daemon's death within the pause as well.
**The test.** `tests/e2e/test_held_copies.py::test_the_sources_copy_runs_on_after_an_abort_though_run_dir_was_emptied`
