# The doctor says "Ready", and a roll then starts a second copy
Cause: doubled. State: fixed.

**Found by.** An independent review of an operator's work with real domains.
**How it showed.** A domain ran on one host, and another had it with autostart. A roll rebooted that host, and exited with 0. Both copies wrote to one block device.
**What caused it.** The doctor named only copies that both run, and a roll did not look at all.
**The fix.** A host [asks the coordinator](../autostart-check.md) whether others run its stopped domains with autostart. The doctor reports those as a problem. A roll does not run its command until they are gone, and stops after two minutes.
**The test.** `tests/e2e/test_second_copies.py`
