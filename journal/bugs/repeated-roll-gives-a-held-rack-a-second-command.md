# A repeated roll gives a held rack a second command
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** A command queued a reboot and failed. The repeat queued another. After the first reboot the guest returned, and the second killed it.
**What caused it.** A failed command was run again although its reboot was due, and one new boot counted for both runs.
**The fix.** Such a repeat is refused until that reboot, unless it has `--rerun` or `--ran`. So a command that fails before it orders a reboot now needs `--rerun` too.
**The test.** `tests/defects/safe/repeated_roll_gives_a_held_rack_a_second_command.py`
