# Without `--reboots`, a roll gives guests to a host that is about to go down
Cause: safe. State: fixed.

**Found by.** The independent check of 0.2.0.
**How it showed.** A command that only ordered a reboot ended, and the rack was uncordoned.
**What caused it.** A host counted as back as soon as it answered.
**The fix.** The client waits for the command's background processes. A host is not back while systemd has scheduled or begun a shutdown. A reboot that waits in some other queue cannot be seen, and still needs `--reboots`.
**The test.** `tests/defects/safe/roll_reopens_a_rack_before_its_reboot.py`, `tests/unit/agent/local_system_test.cc`
