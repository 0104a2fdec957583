# A roll without `--reboots` misses a reboot that another service has queued
Cause: safe. State: open.

**Found by.** An independent review of the maintenance commands.
**How it showed.** The command handed a reboot to a job queue and ended. The guest returned before that reboot.
**What caused it.** Neither the command's processes nor a host show such an order.
**The fix.** None that [lets a roll go on which reboots nothing](../evidence-that-maintenance-is-over.md). The client and every host see the same after `--run true` as after a command that queues a job, so any rule treats both alike.
The only safe rule is that of `--reboots`. Tried on `roll r01 --return --run true`, it stopped at its timeout with the guest still away. `tests/defects/routes/roll_returns_no_guest_after_an_uncordon.py` and the released manual demand that this roll returns its guest.
A queued reboot is seen if it [reaches a host by the end of the check](roll-misses-a-shutdown-that-it-has-not-asked-about.md).
**The test.** `tests/defects/safe/roll_misses_a_reboot_that_another_service_has_queued.py`
