# What a failed command has left in the background holds no rack
Cause: safe. State: fixed.

**Found by.** An independent review of the changes to cordons, rolls and returns since `873581be`.
**How it showed.** A command started a reboot in the background, and then failed. The repeated roll ran a second command and returned the guest, which that reboot killed.
**What caused it.** `outcome_of()` in `src/cli/roll_run.cc` reports a failure at once, and `may_be_running()` is false for a rack with a failure.
**The fix.** No outcome is reported until every process of the command has ended, whatever its status and options.
**The test.** `tests/defects/safe/failed_commands_background_work_holds_no_rack.py`, and `test_a_rack_is_held_until_every_process_of_its_command_has_ended`
