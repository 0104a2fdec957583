# A roll goes on before a control host's reboot, once that rack's other hosts are forgotten
Cause: safe. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** With `--reboots`, r01 was done after `host forget` of its last host. The command for r02 ran while the reboot of control-1 was due, and the store lost its majority.
**What caused it.** `Roller::advance()` calls a rack without hosts done whatever reboots are due, and `StoreQuorum::leaving()` passes over that rack.
**The fix.** A rack is left out only once it is no longer held, and [its control host does not count](rack-of-forgotten-hosts-hides-its-control-host.md) while it is cordoned.
**The test.** `tests/defects/safe/forgotten_host_ends_a_rolls_wait_for_its_control_host.py`
