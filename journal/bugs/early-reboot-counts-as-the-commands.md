# A reboot before a roll's command counts as that command's reboot
Cause: safe. State: fixed.

**Found by.** The simulator's administrators.
**How it showed.** A host rebooted after the roll had stored the step `RUNNING`, and before its client was told to run the command. The command queued a reboot. The roll did not wait for it, and gave the rack guests again.
**What caused it.** The hosts' boots were noted once, as the step began. A lost reply or a silent host can delay the command for minutes after that.
**The fix.** The command is allowed only while the noted boots are the present ones. Otherwise they are noted again.
**The test.** `RollTest.ARebootBeforeTheCommandIsNotTheCommandsReboot`
