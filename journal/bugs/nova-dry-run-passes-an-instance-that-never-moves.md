# An instance with QEMU's guest agent never moves
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** Each attempt was refused for the agent's socket.
**What caused it.** The driver did not list that socket among what Nova prepares.
**The fix.** It does.
**The test.** `tests/defects/nova/dry_run_passes_an_instance_that_never_moves.py`
