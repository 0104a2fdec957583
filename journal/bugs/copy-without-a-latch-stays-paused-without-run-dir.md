# An arrived domain stays paused if its daemon dies in the pause and `run_dir` is emptied
Cause: arrival. State: open.

**How it showed.** The destination's daemon died between Finish and the resume, and `run_dir` was emptied. The domain was taken up as a suspended one. It is whole, and `virsh resume` runs it.
**What caused it.** Only `run_dir` says that the guest was running. Without it, the pause cannot be told from a user's.
**What was tried.** A source's copy is found by [the latch](held-copy-is-resumed-while-its-daemon-is-down.md). The destination's has none, and neither has a source's in its quiet stop. Nothing else was built.
**The test.** `tests/defects/arrival/arrived_copy_stays_paused_without_run_dir.py`
