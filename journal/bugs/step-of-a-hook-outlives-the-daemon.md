# A step of a hook that has its own process group outlives the daemon
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** `before_move` ran a command under `timeout`, and the daemon was restarted. That command acted after the last `after_move`.
**What caused it.** Only the hook's process group is killed with the daemon. systemd used to kill the whole unit, but the holder of a spare copy must now outlive the daemon.
**The fix.** A hook has a session of its own. The shell that watches the daemon's pipe is now outside it. It kills the hook's group, and then each other group that `/proc` shows in that session. It does the same at the timeout.
**What it costs.** A hook that times out is reported up to 2 s later. A process that makes its own session, as `setsid` does, is taken to be meant to stay.
**The test.** `tests/defects/meanwhile/step_of_a_hook_outlives_the_daemon.py`, and `Command.ThatDiesWithUsTakesAlongAStepInAnotherGroup`
