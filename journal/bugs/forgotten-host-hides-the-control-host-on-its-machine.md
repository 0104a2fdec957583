# A forgotten host hides the control host on its machine
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** A drained host was forgotten. The machine of a second control host was then called safe too, and the store lost its majority once both were off.
**What caused it.** Only a host's record tied a control host to that host's cordon.
**The fix.** A control host keeps a forgotten host among its housemates while that is cordoned. It counts for the majority again after `uncordon HOST`.
**The test.** `tests/defects/safe/forgotten_host_hides_the_control_host_on_its_machine.py`
