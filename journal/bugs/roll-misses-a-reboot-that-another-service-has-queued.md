# A roll without `--reboots` misses a reboot that another service has queued
Cause: safe. State: open.

**Found by.** An independent review of the maintenance commands.
**How it showed.** The command handed a reboot to a job queue and ended. The guest returned before that reboot.
**What caused it.** Neither the command's processes nor a host show such an order.
**The fix.** None that [lets a roll go on which reboots nothing](../evidence-that-maintenance-is-over.md).
**The test.** `tests/defects/safe/roll_misses_a_reboot_that_another_service_has_queued.py`
