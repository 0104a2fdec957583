# A step of a hook that has its own process group outlives the daemon
Cause: meanwhile. State: open.

**Found by.** An independent tester of the last fixes for domains.
**How it showed.** `before_move` ran a command under `timeout`, and the daemon was restarted. That command acted after the last `after_move`.
**What caused it.** Only the hook's process group is killed with the daemon. systemd used to kill the whole unit, but the holder of a spare copy must now outlive the daemon.
**What was tried.** Nothing yet. The hook could have a session or a cgroup of its own. `timeout --foreground` stays in the group.
**The test.** `tests/defects/meanwhile/step_of_a_hook_outlives_the_daemon.py`
