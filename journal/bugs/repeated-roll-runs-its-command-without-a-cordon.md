# A repeated roll runs its command with no cordon of its own
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** A roll was interrupted in its drain, and its rack was uncordoned, and then drained by a colleague. The repeat ran its command. The colleague's `uncordon` let a guest in, and a reboot killed it.
**What caused it.** The roll's old drain was safe under the colleague's cordon.
**The fix.** A roll that lacks its own cordon drains the rack again before its command.
**The test.** `tests/defects/safe/repeated_roll_runs_its_command_without_a_cordon.py`
