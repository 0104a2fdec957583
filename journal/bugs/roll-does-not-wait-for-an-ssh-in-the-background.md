# A roll does not wait for an ssh in the background
Cause: safe. State: fixed.

**Found by.** An independent review of the changes to cordons, rolls and returns since `873581be`.
**How it showed.** The command was `ssh ... &`. The guest returned while ssh ran, the roll exited with 0, and the reboot then killed the guest.
**What caused it.** `start_shell()` in `src/cli/roll_run.cc` knows the processes of a command by an inherited pipe. ssh closes every descriptor above 2 as it starts.
**The fix.** Each command runs under a subreaper, whose `wait()` is the [evidence](../evidence-that-maintenance-is-over.md) that all its processes have ended. The pipe is gone.
**The test.** `tests/defects/safe/roll_does_not_wait_for_an_ssh_in_the_background.py`, and `test_a_rack_is_held_until_every_process_of_its_command_has_ended`
