# A roll without `--reboots` misses a reboot that another service has queued
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands.
**How it showed.** The command handed a reboot to a job queue and ended. The guest returned before that reboot.
**What caused it.** Neither the command's processes nor a host show such an order.
**The fix.** A roll awaits new boots by default, in the API too. The client and every host see the same after `--run true` as after a command that queues a job, so [no other rule is safe](../evidence-that-maintenance-is-over.md).
A roll that reboots nothing now needs `--reboots=false`, which is the administrator's word for that. If that word is wrong, a queued reboot is still missed. A client of 0.2.0 always sends its own default, so it must be upgraded too.
**The test.** `tests/defects/safe/roll_misses_a_reboot_that_another_service_has_queued.py`, and `tests/e2e/test_roll.py` and `test_api.py`
